#include "jobs/apply/output_commit.h"

#include "common/canonical_json.h"
#include "common/job_id.h"
#include "jobs/apply/output_summary.h"
#include "model/json_field.h"
#include "store/object_format.h"
#include "store/store.h"
#include "store/unreadable_object.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

constexpr uint64_t kFormatVersion = 1;

Json create_commit(const OutputDirectory& output, const OutputIdentity& identity, const Bytes& summary) {
  return {{"format", kFormatVersion},
          {"decision", "commit"},
          {"identity", identity},
          {"mount_point", output.find_mount_point()},
          {"ancestor_inodes", output.list_ancestor_inodes()},
          {"file_system_id", output.compute_file_system_id()},
          {"summary", summary}};
}

std::string describe_corruption(const std::string& key) {
  return fmt::format("cannot complete the output: the store object {} is corrupt; submit the job with a new output",
                     key);
}

size_t get_part_count(const Bytes& summary) {
  const std::optional<OutputSummary> parsed = parse_output_summary(summary);
  if (!parsed) throw_internal("cannot complete the output: its summary is malformed");
  return parsed->part_count;
}

}  // namespace

OutputCommit::OutputCommit(Store& store, InputStorage storage, std::string job_id, uint64_t record_checksum,
                           std::string output_uri, LegacyOutputMatcher matches_legacy_output)
    : store_(store),
      storage_(std::move(storage)),
      identity_{std::move(job_id), record_checksum},
      output_uri_(std::move(output_uri)),
      key_(fmt::format("jobs/{}/{:016x}/commit", identity_.job_id, record_checksum)),
      matches_legacy_output_(std::move(matches_legacy_output)) {}

// Those releases read all of a job's crash records before they resume it, and wait for an object of a later version.
void OutputCommit::block_earlier_releases() const {
  store_.put_encoded_object(fmt::format("jobs/{}/crashes/version", identity_.job_id), encode_object("", 2),
                            PutMode::kIfAbsent);
}

void OutputCommit::check_undecided() const {
  if (store_.contains(key_)) throw_refused("cannot write to {}: the job has ended", quote_text(output_uri_));
}

void OutputCommit::check_decidable(const Volume& volume) const {
  if (!load_document()) std::ignore = recover_commit(volume, /*requires_output=*/true);
}

uint64_t OutputCommit::claim_output(const OutputDirectory& output) const {
  try {
    return output.claim_directory();
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kRefused) throw;
  }
  if (const std::optional<OutputIdentity> owner = output.find_unused_claim(); owner && is_aborted(*owner)) {
    check_undecided();
    try {
      output.replace_unused_claim(*owner);
    } catch (const Error& error) {
      // Without permission to delete, the next call refuses the directory.
      if (error.get_cause() != ErrorCause::kAccessDenied) throw;
    }
  }
  return output.claim_directory();  // Another worker of this job may have replaced the claim.
}

bool OutputCommit::is_aborted(const OutputIdentity& identity) const {
  if (!is_job_id(identity.job_id)) return false;
  const auto document =
      OutputCommit(store_, storage_, identity.job_id, identity.record_checksum, output_uri_, {}).load_document();
  return document && document->at("decision") == "abort";
}

void OutputCommit::commit_output(const OutputDirectory& output, const Bytes& summary) const {
  // An earlier release may have completed the output, with other keys in its _SUCCESS.
  const bool is_legacy_output = !output.check_parts(get_part_count(summary)).legacy_request_digest.empty();
  const std::optional<Json> legacy_commit = is_legacy_output ? find_commit(output) : std::nullopt;
  if (const auto signature = sign_output_summary(store_, identity_.job_id, identity_.record_checksum, summary))
    output.write_signature(*signature);
  const Json stored =
      store_document(key_, legacy_commit.value_or(create_commit(output, output.get_identity(), summary)));
  if (stored.value("summary", "") != summary)
    throw_refused("cannot complete {}: the job has ended", quote_text(output_uri_));
  write_summary(output, summary);
}

// A restore may remove the commit while its writer pauses. An abort then removes the writer's temporary file first.
void OutputCommit::write_summary(const OutputDirectory& output, const Bytes& summary) const {
  output.write_summary(summary, [&] {
    if (const std::optional<Json> document = load_document(); !document || document->value("summary", "") != summary)
      throw_unavailable("cannot complete {}: a restore of the store has removed {}", quote_text(output_uri_), key_);
  });
}

OutputCommit::Decision OutputCommit::abort_output(const Json& reason, const Volume& volume,
                                                  bool requires_output) const {
  auto [key, document] = find_document();
  if (!document) {
    // The corrupt decision may be a commit, which only its _SUCCESS can show.
    const bool is_corrupt = key != key_;
    Json abort = {{"format", kFormatVersion}, {"decision", "abort"}, {"reason", reason}};
    if (is_corrupt && reason.at("state") != "cancelled") abort["reason"]["error"] = describe_corruption(key_);
    document = store_document(key, recover_commit(volume, requires_output || is_corrupt).value_or(abort));
  }
  if (document->at("decision") != "commit") return {.abort_reason = document->at("reason")};
  complete_commit(*document);
  return {.summary = document->at("summary").get<Bytes>()};
}

// A corrupt object cannot be removed safely, so all workers continue with the same next key.
std::pair<std::string, std::optional<Json>> OutputCommit::find_document() const {
  for (size_t skipped_count = 0;; ++skipped_count) {
    const std::string key =
        skipped_count == 0 ? key_ : fmt::format("{}/{}/commit", key_.substr(0, key_.rfind('/')), skipped_count);
    try {
      const std::optional<Bytes> bytes = repeat_read_if_corrupt([&] { return store_.get(key); });
      if (!bytes) return {key, std::nullopt};
      Json document = parse_strict_json(*bytes, key);
      JsonField(document, key).check_format(kFormatVersion);
      // Releases 0.5 and 0.6 took any _SUCCESS for a commit.
      if (document.at("decision") == "commit" && !parse_output_summary(document.value("summary", ""))) continue;
      return {key, std::make_optional(std::move(document))};
    } catch (const Error& error) {
      // No outcome is safe without a decision that a later attempt or release can read.
      if (error.get_kind() != ErrorKind::kInternal)
        throw Error(ErrorKind::kUnavailable, error.what(), error.get_cause());
    }
  }
}

Json OutputCommit::store_document(const std::string& key, const Json& document) const {
  // An error message may quote input that is not UTF-8.
  if (store_.put_if_absent(key, document.dump(-1, ' ', false, Json::error_handler_t::replace))) return document;
  auto [stored_key, stored] = find_document();
  if (stored) return std::move(*stored);
  if (stored_key != key) throw_refused("{}", describe_corruption(key));
  throw_unavailable("cannot read {}, which the store reports as present", key);
}

std::optional<Json> OutputCommit::find_commit(const OutputDirectory& output) const {
  const auto found = output.find_summary();
  if (!found) return std::nullopt;
  return match_summary(output, found->first, found->second);
}

std::optional<Json> OutputCommit::match_summary(const OutputDirectory& output, const OutputIdentity& identity,
                                                const Bytes& summary) const {
  const auto signature = sign_output_summary(store_, identity_.job_id, identity_.record_checksum, summary);
  if ((signature && !output.has_signature(*signature)) || !parse_output_summary(summary)) return std::nullopt;
  if (identity.record_checksum != identity_.record_checksum &&
      !matches_legacy_output_(identity.legacy_request_digest, summary)) {
    return std::nullopt;
  }
  return std::make_optional(create_commit(output, identity, summary));
}

// A restore from a backup can remove a commit whose _SUCCESS exists, and releases up to 0.4.1 stored none.
std::optional<Json> OutputCommit::recover_commit(const Volume& volume, bool requires_output) const {
  std::optional<std::pair<OutputIdentity, Bytes>> found;
  try {
    const OutputDirectory output(storage_, output_uri_, identity_, volume);
    found = output.find_summary();
    if (!found) return std::nullopt;
    return match_summary(output, found->first, found->second);
  } catch (const Error& error) {
    // A retry may show that the _SUCCESS is this job's.
    if ((found || requires_output) && error.get_kind() == ErrorKind::kUnavailable) throw;
    return std::nullopt;  // A job whose output is unavailable must still be cancellable.
  }
}

void OutputCommit::complete_commit(const Json& document) const {
  const OutputDirectory output(storage_, output_uri_, document.at("identity"));
  const Bytes summary = document.at("summary");
  try {
    output.check_parts(get_part_count(summary));
    write_summary(output, summary);
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kRefused) throw;
    const auto found = output.find_summary();
    if (found && ((found->first == output.get_identity() && found->second == summary) ||
                  match_summary(output, found->first, found->second)))
      return;
    const std::string mount_point = document.at("mount_point");
    if (output.find_mount_point() == mount_point) {
      // If the committer exports the volume, `mount_point` is that of its own disk, as on a worker without the volume.
      if (output.compute_file_system_id() != document.value("file_system_id", ""))
        output.check_ancestor_inodes(document.value("ancestor_inodes", std::vector<std::string>()));
      throw;
    }
    throw_unavailable("cannot complete the committed output {}: this worker has no volume mounted at {}",
                      quote_text(output_uri_), quote_text(mount_point));
  }
}

}  // namespace exactsplit
