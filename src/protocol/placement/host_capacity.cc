#include "protocol/placement/host_capacity.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <tuple>
#include <utility>

#include "common/hash.h"

namespace exactsplit {
namespace {

// journal/overload.md has the measurements behind these.
constexpr uint32_t kMinMembersPerCore = 2;
constexpr size_t kMinMemberLimit = 4;
// A member recomputes the state of its rows for each tile, unless that fits in its cache.
constexpr double kCacheBytesPerRow = 12;
// With a margin for uneven shares and wide bins.
constexpr double kStoredBlockBytesPerCell = 2;
// The parsed value, its bin, and the text of a decompressed file.
constexpr double kStoredCsvBytesPerCell = 20;
// A link is up to four connections, and two heartbeats in each interval.
constexpr double kMaxLinksPerCore = 384;
constexpr uint32_t kMinRadix = 4;

size_t count_links(uint32_t radix, size_t member_count) {
  const uint32_t side_length = compute_side_length(radix, member_count);
  size_t link_count = 0;
  for (size_t slot_count = 1; slot_count < member_count; slot_count *= side_length) link_count += side_length - 1;
  return link_count;
}

// Returns how many workers like `worker` have room for the job's blocks and parsed CSV columns.
double estimate_storage_member_count(const wire::JobSummary& job, const wire::PollReply& worker) {
  // Generated rows need no second read of a file, so only a preparation must store them.
  if (!job.reads_files() && !job.moves_blocks()) return 0;
  // A preparation lasts only on disk. Other jobs may use the memory cache instead.
  const uint64_t room_bytes =
      std::max(worker.blocks().capacity_bytes(), job.moves_blocks() ? 0 : worker.capacity().cache_bytes());
  if (room_bytes == 0) return 0;
  const bool parses_csv = job.keeps_blocks() && job.column_groups().empty();  // See summarize_columns.
  const double cell_count = static_cast<double>(job.row_count()) * (job.column_count() + 2);
  return cell_count * (parses_csv ? kStoredCsvBytesPerCell : kStoredBlockBytesPerCell) /
         static_cast<double>(room_bytes);
}

// A job that is placed by rows gets no block summaries, only the rows of each worker's latest job on its input.
bool reports_stored_input(const wire::JobSummary& job, const wire::PollReply& worker) {
  return !worker.blocks().rows().ranges().empty() || (job.reads_files() && !worker.cached_rows().ranges().empty());
}

}  // namespace

HostCapacity::HostCapacity(const Plan& plan) : max_members_per_core_(plan.get_content().max_members_per_core()) {
  for (const wire::Member& member : plan.get_content().slots()) {
    if (member.host_core_count() != 0) core_counts_.emplace(get_host(member.api_address()), member.host_core_count());
  }
}

HostCapacity::HostCapacity(const PlanRequest& request) {
  std::map<std::string_view, std::map<uint64_t, uint32_t>> core_sets;  // By host and core_set_id.
  uint64_t cache_bytes = UINT64_MAX;
  double storage_member_count = 0;
  for (const auto& [identity, reply] : request.candidates) {
    core_sets[get_host(identity.api_address)][reply.speed().core_set_id()] = reply.speed().core_count();
    cache_bytes = std::min(cache_bytes, reply.capacity().cache_bytes());
    storage_member_count = std::max(storage_member_count, estimate_storage_member_count(request.job, reply));
  }
  const std::optional<HostCapacity> previous =
      request.previous ? std::optional(HostCapacity(*request.previous)) : std::nullopt;
  double total_core_count = 0;
  for (const auto& [host, counts] : core_sets) {
    uint32_t core_count = 0;
    for (const uint32_t count : counts | std::views::values) core_count += count;
    if (previous && previous->core_counts_.contains(host))
      core_count = std::max(core_count, previous->core_counts_.find(host)->second);
    core_counts_.emplace(host, core_count);
    total_core_count += core_count;
  }
  if (request.job.requested_worker_count() != 0 || total_core_count == 0) return;
  const double memory_member_count = kCacheBytesPerRow * static_cast<double>(request.job.row_count()) /
                                     std::max(1.0, static_cast<double>(cache_bytes));
  const double member_count = std::max(memory_member_count, storage_member_count);
  max_members_per_core_ = static_cast<uint32_t>(
      std::clamp<double>(std::ceil(member_count / total_core_count), kMinMembersPerCore, Plan::kMaxSlotCount));
}

uint32_t HostCapacity::get_core_count(std::string_view address) const {
  const auto entry = core_counts_.find(get_host(address));
  return entry != core_counts_.end() ? entry->second : 0;
}

size_t HostCapacity::get_member_limit(std::string_view address) const {
  const size_t limit = size_t{max_members_per_core_} * get_core_count(address);
  return limit != 0 ? std::max(limit, kMinMemberLimit) : SIZE_MAX;
}

void HostCapacity::remove_surplus_workers(const PlanRequest& request, Candidates& candidates) const {
  struct Host {
    size_t member_count = 0;
    RangeSet readable_rows;
  };
  const auto is_new = [&request](const PlanCandidate* candidate) {
    return !request.previous || !request.previous->find_slot(candidate->identity.incarnation);
  };
  std::ranges::sort(candidates, {}, [&](const PlanCandidate* candidate) {
    return std::tuple(is_new(candidate), !reports_stored_input(request.job, candidate->reply),
                      compute_worker_order(request.job, candidate->identity));
  });
  std::map<std::string_view, Host> hosts;
  for (const PlanCandidate* candidate : std::exchange(candidates, {})) {
    const std::string& address = candidate->identity.api_address;
    Host& host = hosts[get_host(address)];
    const RangeSet rows = decode_range_set(candidate->reply.readable_rows());
    if (is_new(candidate) && host.member_count >= get_member_limit(address) &&
        !reports_stored_input(request.job, candidate->reply) && rows.compute_difference(host.readable_rows).empty()) {
      continue;
    }
    ++host.member_count;
    host.readable_rows.insert(rows);
    candidates.push_back(candidate);
  }
}

uint32_t HostCapacity::choose_radix(const Candidates& members, uint32_t max_radix) const {
  std::map<std::string_view, double> host_loads;
  double members_per_core = 0;
  for (const PlanCandidate* member : members) {
    const std::string& address = member->identity.api_address;
    if (const uint32_t core_count = get_core_count(address); core_count != 0)
      members_per_core = std::max(members_per_core, host_loads[get_host(address)] += 1.0 / core_count);
  }
  uint32_t radix = max_radix;
  while (radix > kMinRadix && members_per_core > 1 &&
         members_per_core * static_cast<double>(count_links(radix, members.size())) > kMaxLinksPerCore) {
    radix = std::max(kMinRadix, compute_side_length(radix, members.size()) - 1);
  }
  return radix;
}

uint64_t compute_worker_order(const wire::JobSummary& job, const WorkerIdentity& worker) {
  return compute_checksum(worker.api_address, job.location_checksum());
}

}  // namespace exactsplit
