#include "worker/replication/replication_round.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <tuple>

#include "common/canonical_json.h"
#include "common/hash.h"
#include "common/io_task_runner.h"
#include "input/inventory/content_digest.h"
#include "protocol/core/topology.h"

namespace exactsplit {
namespace {

// These bound the size of a request, and the interval of progress.
constexpr size_t kMaxSurveyFileCount = 1024;
constexpr size_t kMaxBatchFileCount = 128;
constexpr size_t kMinBatchFileCount = 4;
constexpr uint64_t kBatchBytes = uint64_t{256} << 20;
constexpr size_t kMaxReasonCount = 8;

}  // namespace

ReplicationRound::ReplicationRound(const InspectionPool& pool, std::vector<PinnedVersion>& files,
                                   std::vector<std::vector<std::string>>& holder_statuses, ReplicationState& state)
    : pool_(pool),
      files_(files),
      state_(state),
      workers_(pool.list_workers()),
      surveys_(workers_.size()),
      exclusion_reasons_(workers_.size()),
      placements_(files.size()),
      holder_statuses_(holder_statuses) {}

void ReplicationRound::survey_worker(size_t worker_index, size_t first_file_index,
                                     const EncodedInspection<SurveyRequest>& request) {
  Survey& survey = surveys_[worker_index];
  if (first_file_index > 0 && survey.directory.inode == 0) return;
  try {
    Survey part = pool_.send_request(workers_[worker_index], request, &state_.deadline);
    survey.directory = std::move(part.directory);
    for (SurveyedPath& path : part.paths) {
      path.file_index += first_file_index;
      survey.paths.push_back(std::move(path));
    }
    for (SurveyedVolume& volume : part.volumes) {
      volume.first_file_index += first_file_index;
      if (survey.volumes.empty() || survey.volumes.back().device != volume.device) survey.volumes.push_back(volume);
    }
  } catch (const EarlierReleaseError& error) {
    // Without its copies, the other workers would receive surplus ones.
    throw_unavailable("cannot list the copies of worker={}: {}", workers_[worker_index].api_address, error.what());
  } catch (const Error& error) {
    survey = {.directory = {.error = error.what()}};
    const std::scoped_lock lock(mutex_);
    has_failed_survey_ = true;
  }
}

void ReplicationRound::describe_directories() {
  std::map<std::string, size_t> machines;
  std::map<std::pair<std::string, uint64_t>, size_t> volumes;
  std::map<std::tuple<std::string, uint64_t, uint64_t>, size_t> first_workers;
  for (size_t index = 0; index < workers_.size(); ++index) {
    const auto& [error, machine_id, device, inode] = surveys_[index].directory;
    const size_t first_index = first_workers.try_emplace({machine_id, device, inode}, index).first->second;
    std::string& reason = exclusion_reasons_[index] = error;
    if (const auto entry = state_.write_errors.find(workers_[index].api_address); entry != state_.write_errors.end())
      reason = entry->second;
    if (error.empty() && first_index != index) {
      reason = fmt::format("it shares the --data-directory of worker={}", workers_[first_index].api_address);
      surveys_[index].paths.clear();
    }
    PlacementDirectory& directory = directories_.emplace_back(machines.try_emplace(machine_id, index).first->second);
    directory.is_writable = reason.empty();
    directory.volumes[0] = {.index = SIZE_MAX};  // The paths before the first volume are occupied.
    for (const SurveyedVolume& volume : surveys_[index].volumes) {
      const size_t volume_index = volumes.try_emplace({machine_id, volume.device}, volumes.size()).first->second;
      directory.volumes[volume.first_file_index] = {volume_index, volume.free_bytes};
    }
  }
}

// Copies with one status are one file, which a link or a network file system shows to several workers.
void ReplicationRound::add_surveyed_path(size_t worker_index, const SurveyedPath& path) {
  const size_t index = path.file_index;
  std::vector<std::string>& statuses = holder_statuses_.at(index);
  if (const auto entry = state_.corrupt_copies.find({files_[index].uri, path.status});
      entry != state_.corrupt_copies.end()) {
    mismatches_[index].push_back(entry->second);
    return placements_[index].occupied_indices.push_back(worker_index);
  }
  if (!path.mismatch.empty())
    mismatches_[index].push_back(fmt::format("worker={}: {}", workers_[worker_index].api_address, path.mismatch));
  if (path.digest.empty() || std::ranges::count(statuses, path.status) > 0)
    return placements_[index].occupied_indices.push_back(worker_index);
  if (!statuses.empty() && files_[index].version != path.digest)
    throw_unavailable("cannot replicate {}: its copies changed after they were listed", quote_text(files_[index].uri));
  files_[index].version = path.digest;
  statuses.push_back(path.status);
  placements_[index].holder_indices.push_back(worker_index);
}

void ReplicationRound::check_all_files_reachable() const {
  for (size_t index = 0; index < files_.size(); ++index) {
    if (placements_[index].holder_indices.empty() && !mismatches_.contains(index)) {
      throw_unavailable("cannot replicate {}: no reachable worker can read its listed version",
                        quote_text(files_[index].uri));
    }
  }
}

// A worker that is down or has not answered may be a holder or a target.
void ReplicationRound::throw_shortage(const std::string& message) const {
  check_all_files_reachable();
  throw Error(has_failed_survey_ ? ErrorKind::kUnavailable : ErrorKind::kRefused, message);
}

void ReplicationRound::throw_too_few_holders(size_t file_index, size_t copy_count) const {
  const PlacementFile& file = placements_[file_index];
  std::vector<std::string> reasons;
  for (size_t index = 0; index < workers_.size() && reasons.size() < kMaxReasonCount; ++index) {
    if (std::ranges::count(file.holder_indices, index) + std::ranges::count(targets_[file_index], index) > 0) continue;
    std::string reason = exclusion_reasons_[index];
    if (reason.empty() && std::ranges::count(file.occupied_indices, index) > 0)
      reason = "its path is occupied by a corrupt or unreadable copy, a link, or another holder's file";
    if (reason.empty()) {
      reason = fmt::format("its disk has free_bytes={}, which is too little for its share of the copies",
                           directories_[index].get_volume(file_index).free_bytes);
    }
    reasons.push_back(fmt::format("; worker={}: {}", workers_[index].api_address, reason));
  }
  throw_shortage(fmt::format(
      "cannot replicate {} (size_bytes={}): {} of {} workers can hold it, expected copy_count={}{}; add workers or "
      "disk space, or lower --copies",
      quote_text(files_[file_index].uri), file.size_bytes, file.holder_indices.size() + targets_[file_index].size(),
      workers_.size(), copy_count, fmt::join(reasons, "")));
}

bool ReplicationRound::survey_workers() {
  const bool has_only_digests = std::ranges::all_of(files_, is_content_digest, &PinnedVersion::version);
  for (size_t begin = 0; begin < files_.size(); begin += kMaxSurveyFileCount) {
    const size_t end = std::min(files_.size(), begin + kMaxSurveyFileCount);
    const auto request =
        InspectionPool::encode_request(SurveyRequest{{files_.data() + begin, files_.data() + end},
                                                     {holder_statuses_.data() + begin, holder_statuses_.data() + end}});
    IoTaskRunner(workers_.size()).run_parallel(workers_.size(), [&](size_t index) {
      survey_worker(index, begin, request);
    });
  }
  describe_directories();
  for (std::vector<std::string>& statuses : holder_statuses_) statuses.clear();
  for (size_t index = 0; index < workers_.size(); ++index) {
    for (const SurveyedPath& path : std::exchange(surveys_[index].paths, {})) add_surveyed_path(index, path);
  }
  return has_only_digests || mismatches_.empty() || state_.round_index > 0;
}

size_t ReplicationRound::plan_copies(size_t copy_count, uint32_t reduction_radix) {
  // A holder that has not answered soon answers or loses its lease, and is a target until then.
  if (has_failed_survey_) check_all_files_reachable();
  for (size_t index = 0; index < files_.size(); ++index) placements_[index].size_bytes = files_[index].size_bytes;
  // Members steal tasks only in their grid row, so a copy set is as large as one.
  targets_ = place_copies(directories_, placements_, copy_count, compute_side_length(reduction_radix, workers_.size()));
  size_t missing_count = 0;
  uint64_t missing_bytes = 0;
  std::vector<size_t> lost_indices;  // The other files are copied first.
  for (size_t index = 0; index < files_.size(); ++index) {
    if (placements_[index].holder_indices.empty()) {
      lost_indices.push_back(index);
      targets_[index].clear();
      continue;
    }
    if (placements_[index].holder_indices.size() + targets_[index].size() < copy_count)
      throw_too_few_holders(index, copy_count);
    missing_count += targets_[index].size();
    missing_bytes += targets_[index].size() * files_[index].size_bytes;
  }
  if (missing_count == 0 && !lost_indices.empty()) {
    check_all_files_reachable();
    const PinnedVersion& file = files_[lost_indices.front()];
    throw_shortage(fmt::format(
        "cannot replicate {}: it has no intact copy: {}; files without an intact copy: {}; restore the pinned bytes on "
        "any worker{}",
        quote_text(file.uri), fmt::join(mismatches_.at(lost_indices.front()) | std::views::take(kMaxReasonCount), "; "),
        lost_indices.size(),
        is_content_digest(file.version) ? ""
                                        : ", or set input.inventory to the digest that an earlier replicate printed"));
  }
  state_.total_bytes = state_.copied_bytes + missing_bytes;
  return missing_count;
}

std::vector<std::vector<Transfer>> ReplicationRound::list_transfers() const {
  std::vector<std::vector<Transfer>> transfers(workers_.size());
  for (size_t index = 0; index < files_.size(); ++index) {
    const std::vector<size_t>& holder_indices = placements_[index].holder_indices;
    // The next round tries another source.
    size_t turn = index + state_.round_index;
    for (const size_t target_index : targets_[index]) {
      const size_t position = turn++ % holder_indices.size();
      transfers[target_index].push_back({files_[index].uri, files_[index].size_bytes, files_[index].version,
                                         workers_[holder_indices[position]].api_address,
                                         holder_statuses_[index][position]});
    }
  }
  return transfers;
}

bool ReplicationRound::send_transfers(size_t worker_index, const CopyRequest& request) {
  const std::string& address = workers_[worker_index].api_address;
  std::vector<TransferResult> results;
  try {
    results = pool_.send_request(workers_[worker_index], InspectionPool::encode_request(request), &state_.deadline);
  } catch (const Error& error) {
    const std::scoped_lock lock(mutex_);
    state_.last_error = fmt::format("worker={}: {}", address, error.what());
    return false;
  }
  const std::scoped_lock lock(mutex_);
  for (size_t index = 0; index < request.transfers.size(); ++index) {
    const Transfer& transfer = request.transfers[index];
    const auto& [state, error] = results.at(index);
    const std::string source_error = fmt::format("worker={}: {}", transfer.source_address, error);
    if (state == TransferState::kCopied) {
      ++state_.copied_file_count;
      state_.copied_bytes += transfer.size_bytes;
    } else if (state == TransferState::kWriteFailed) {
      state_.write_errors[address] = error;
    } else if (state == TransferState::kWrongDigest) {
      state_.corrupt_copies[{transfer.uri, transfer.source_status}] = source_error;
    } else if (!error.empty()) {
      state_.last_error = source_error;
    }
  }
  return !state_.write_errors.contains(address);
}

void ReplicationRound::create_copies() {
  std::vector<std::vector<Transfer>> transfers = list_transfers();
  IoTaskRunner(workers_.size()).run_parallel(workers_.size(), [&](size_t worker_index) {
    std::vector<Transfer>& remaining = transfers[worker_index];
    // In the order of their paths, all targets would read from one source at a time.
    std::ranges::sort(remaining, {}, [](const Transfer& transfer) { return compute_checksum(transfer.uri); });
    while (!remaining.empty()) {
      CopyRequest request;
      for (uint64_t size_bytes = 0; !remaining.empty() && request.transfers.size() < kMaxBatchFileCount &&
                                    (size_bytes < kBatchBytes || request.transfers.size() < kMinBatchFileCount);
           remaining.pop_back()) {
        size_bytes += remaining.back().size_bytes;
        request.transfers.push_back(std::move(remaining.back()));
      }
      if (!send_transfers(worker_index, request)) return;
    }
  });
}

}  // namespace exactsplit
