#include "jobs/apply/output_commit.h"

#include "common/canonical_json.h"
#include "model/json_field.h"
#include "store/store.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

constexpr uint64_t kFormatVersion = 1;

Json create_commit(const OutputDirectory& output, const OutputIdentity& identity, const Bytes& summary) {
  return {{"format", kFormatVersion},
          {"decision", "commit"},
          {"identity", identity},
          {"mount_point", output.find_mount_point()},
          {"summary", summary}};
}

size_t get_part_count(const Bytes& summary) { return Json::parse(summary).at("file_count"); }

}  // namespace

OutputCommit::OutputCommit(Store& store, std::string job_id, uint64_t record_checksum, std::string output_uri)
    : store_(store),
      identity_{std::move(job_id), record_checksum},
      output_uri_(std::move(output_uri)),
      key_(fmt::format("jobs/{}/{:016x}/commit", identity_.job_id, record_checksum)) {}

void OutputCommit::check_undecided() const {
  if (store_.contains(key_)) throw_refused("cannot write to {}: the job has ended", quote_text(output_uri_));
}

void OutputCommit::commit_output(const OutputDirectory& output, const Bytes& summary) const {
  output.check_parts(get_part_count(summary));
  const Json stored = store_document(create_commit(output, output.get_identity(), summary));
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

OutputCommit::Decision OutputCommit::abort_output(const Json& reason) const {
  std::optional<Json> document = load_document();
  if (!document) {
    document = store_document(
        recover_commit().value_or(Json{{"format", kFormatVersion}, {"decision", "abort"}, {"reason", reason}}));
  }
  if (document->at("decision") != "commit") return {.abort_reason = document->at("reason")};
  complete_commit(*document);
  return {.summary = document->at("summary").get<Bytes>()};
}

std::optional<Json> OutputCommit::load_document() const {
  try {
    const std::optional<Bytes> bytes = store_.get(key_);
    if (!bytes) return std::nullopt;
    Json document = parse_strict_json(*bytes, key_);
    JsonField(document, key_).check_format(kFormatVersion);
    return std::make_optional(std::move(document));
  } catch (const Error& error) {
    // Without the decision, no outcome is safe, so the job waits for the repair of a corrupt object.
    throw Error(ErrorKind::kUnavailable, error.what(), error.get_cause());
  }
}

Json OutputCommit::store_document(const Json& document) const {
  // An error message may quote input that is not UTF-8.
  if (store_.put_if_absent(key_, document.dump(-1, ' ', false, Json::error_handler_t::replace))) return document;
  std::optional<Json> stored = load_document();
  if (!stored) throw_unavailable("cannot read {}, which the store reports as present", key_);
  return std::move(*stored);
}

// A restore from a backup can remove a commit whose _SUCCESS exists.
std::optional<Json> OutputCommit::recover_commit() const {
  try {
    const OutputDirectory output(output_uri_, identity_);
    const auto found = output.find_summary();
    return found ? std::make_optional(create_commit(output, found->first, found->second)) : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;  // A job whose output is unavailable must still be cancellable.
  }
}

void OutputCommit::complete_commit(const Json& document) const {
  const OutputDirectory output(output_uri_, document.at("identity"));
  const Bytes summary = document.at("summary");
  try {
    output.check_parts(get_part_count(summary));
    write_summary(output, summary);
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kRefused) throw;
    if (output.find_summary()) return;
    const std::string mount_point = document.at("mount_point");
    if (output.find_mount_point() == mount_point) throw;
    throw_unavailable("cannot complete the committed output {}: this worker has no volume mounted at {}",
                      quote_text(output_uri_), quote_text(mount_point));
  }
}

}  // namespace exactsplit
