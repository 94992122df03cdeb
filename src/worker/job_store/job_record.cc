#include "worker/job_store/job_record.h"

#include <array>
#include <chrono>
#include <istream>

#include "common/error_json.h"
#include "common/hash.h"
#include "model/json_field.h"
#include "model/json_memory.h"

namespace exactsplit {
namespace {

constexpr uint64_t kFormatVersion = 1;
constexpr auto kStateNames = std::to_array<std::string_view>({"succeeded", "refused", "cancelled", "failed"});

// Passes an object to the JSON parser, and sums the estimate_json_memory of its chunks.
class JsonStreamBuffer : public std::streambuf {
 public:
  JsonStreamBuffer(Store& store, const VerifiedObject& object, size_t chunk_size)
      : reader_(store, object, chunk_size) {}

  [[nodiscard]] uint64_t get_estimated_bytes() const { return estimated_bytes_; }

 protected:
  int_type underflow() override {
    constexpr uint64_t kBufferSize = uint64_t{64} << 10;
    if (reader_.get_remaining_size() == 0) return traits_type::eof();
    buffer_ = reader_.read_bytes(std::min(kBufferSize, reader_.get_remaining_size()));
    estimated_bytes_ += estimate_json_memory(buffer_);
    setg(buffer_.data(), buffer_.data(), buffer_.data() + buffer_.size());
    return traits_type::to_int_type(buffer_.front());
  }

 private:
  ObjectReader reader_;
  Bytes buffer_;
  uint64_t estimated_bytes_ = 0;
};

// Omits members of the objects "job" and "parameters", without allocating their content.
nlohmann::json parse_content(auto& text, RecordContent content) {
  std::string parent_key;
  return nlohmann::json::parse(text, [&](int depth, nlohmann::json::parse_event_t event, const nlohmann::json& key) {
    if (event != nlohmann::json::parse_event_t::key) return true;
    if (depth == 1) key.get_to(parent_key);
    if (depth != 2) return true;
    if (content == RecordContent::kWithoutDocuments) return parent_key != "job" && parent_key != "parameters";
    return parent_key != "parameters" || (key != "policy" && key != "old_policy");
  });
}

// Calls `read_members` with the JSON object in `text`, and reports any malformed member as kInternal.
template <typename Function>
auto decode_document(ByteView text, std::string_view document_name, RecordContent content, Function read_members) {
  try {
    const nlohmann::json document =
        content == RecordContent::kComplete ? parse_strict_json(text, document_name) : parse_content(text, content);
    JsonField(document, document_name).check_format(kFormatVersion);
    return read_members(document);
  } catch (const std::exception& error) {
    throw_internal("cannot decode the stored {}: {}", document_name, error.what());
  }
}

}  // namespace

void set_job_document(const nlohmann::json& document, uint32_t default_format, JobRecord& record) {
  record.has_default_format = !JsonField(document, "job").find_member("format");
  record.job_document = document;
  record.job_document.emplace("format", default_format);
}

bool have_same_request(const JobRecord& first, const JobRecord& second) {
  // Releases may give the same body different formats.
  if (!first.request_digest.empty() && first.request_digest == second.request_digest) return true;
  nlohmann::json document = first.job_document;
  if (first.has_default_format && second.has_default_format) document["format"] = second.job_document.at("format");
  return document == second.job_document && first.kind == second.kind && first.parameters == second.parameters &&
         first.worker_count == second.worker_count && first.priority == second.priority;
}

bool is_outcome_of(const Outcome& outcome, const JobRecord& record) {
  if (outcome.is_tombstone) return true;
  if (outcome.record_checksum != 0) return outcome.record_checksum == record.checksum;
  // Release 0.2.0 cannot run the job of a later release, but it can cancel it.
  return record.release.empty() ||
         (outcome.state == OutcomeState::kCancelled && outcome.completion_time_ms >= record.submission_time_ms);
}

std::string create_job_id(const std::string& request_id, const std::string& submitter) {
  if (request_id.empty()) return encode_hex(generate_random_bytes(kJobIdSize / 2));
  // The separator occurs in no name, and in no request id, which is UTF-8.
  return compute_sha256(submitter.empty() ? request_id : submitter + '\xff' + request_id).substr(0, kJobIdSize);
}

int64_t get_unix_time_ms() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

std::string get_state_name(OutcomeState state) { return std::string(kStateNames[static_cast<size_t>(state)]); }

nlohmann::json describe_outcome(const Outcome& outcome) {
  nlohmann::json document = {{"format", kFormatVersion},
                             {"state", get_state_name(outcome.state)},
                             {"result_digest", outcome.result_digest},
                             {"error", outcome.error},
                             {"details", outcome.details},
                             {"job", outcome.job_document},
                             {"inventory", outcome.inventory_digest},
                             {"release", outcome.release},
                             {"report", outcome.run_report},
                             {"completion_time_ms", outcome.completion_time_ms}};
  // Auditors record a bundle's digest, so the outcome of a succeeded job must gain no key in a later release.
  if (outcome.cause != ErrorCause::kUnspecified) document["cause"] = outcome.cause;
  if (!outcome.submitter.empty()) document["submitter"] = outcome.submitter;
  return document;
}

uint64_t estimate_record_memory(const JobRecord& record) {
  return 2 * (estimate_json_memory(record.job_document.dump()) + estimate_json_memory(record.parameters.dump()));
}

Bytes encode_job_record(const JobRecord& record) {
  nlohmann::json document{{"format", kFormatVersion},
                          {"id", record.id},
                          {"request_id", record.request_id},
                          {"kind", record.kind},
                          {"job", record.job_document},
                          {"parameters", record.parameters},
                          {"worker_count", record.worker_count},
                          {"acceptor", record.acceptor},
                          {"submission_time_ms", record.submission_time_ms}};
  // Earlier releases ignore these keys, so their workers can still show and cancel the job.
  if (!record.release.empty()) document["release"] = record.release;
  if (record.priority != JobPriority::kNormal) document["priority"] = get_priority_name(record.priority);
  if (!record.pool_id.empty()) document["pool_id"] = record.pool_id;
  if (!record.submitter.empty()) {
    document.update({{"submitter", record.submitter},
                     {"input_prefixes", record.input_prefixes},
                     {"output_prefixes", record.output_prefixes}});
  }
  if (!record.request_digest.empty()) document["request_digest"] = record.request_digest;
  if (record.default_reader_version != 0) document["default_reader_version"] = record.default_reader_version;
  if (!record.output_volume.mount_point.empty()) document["output_volume"] = record.output_volume;
  if (!record.archive_uri.empty()) document["archive_uri"] = record.archive_uri;
  if (!record.listing.empty()) document["listing"] = record.listing;
  if (!record.listing_refusal.empty()) document["listing_refusal"] = record.listing_refusal;
  if (const std::optional<TableCommit>& commit = record.table_commit)
    document["table_commit"] = {{"name", commit->name}, {"modification_time_ms", commit->modification_time_ms}};
  // A refusal may quote a name that is not UTF-8.
  return document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

JobRecord decode_job_record(ByteView bytes, RecordContent content) {
  return decode_document(bytes, "job record", content, [=](const nlohmann::json& document) {
    JobRecord record{.checksum = compute_checksum(bytes)};
    document.at("id").get_to(record.id);
    document.at("request_id").get_to(record.request_id);
    document.at("kind").get_to(record.kind);
    // Releases up to 0.2.0 stored jobs without a format.
    set_job_document(document.at("job"), 1, record);
    record.parameters = document.at("parameters");
    document.at("worker_count").get_to(record.worker_count);
    if (const auto priority = JsonField(document, "job record").find_member("priority"))
      record.priority = static_cast<JobPriority>(priority->get_name_index(kPriorityNames));
    document.at("acceptor").get_to(record.acceptor);
    document.at("submission_time_ms").get_to(record.submission_time_ms);
    record.release = document.value("release", "");
    record.pool_id = document.value("pool_id", "");
    record.submitter = document.value("submitter", "");
    record.input_prefixes = document.value("input_prefixes", std::vector<std::string>());
    record.output_prefixes = document.value("output_prefixes", std::vector<std::string>());
    record.request_digest = document.value("request_digest", "");
    record.default_reader_version = document.value("default_reader_version", 0U);
    record.output_volume = document.value("output_volume", Volume());
    record.archive_uri = document.value("archive_uri", "");
    record.listing = document.value("listing", "");
    record.listing_refusal = document.value("listing_refusal", "");
    if (const auto commit = document.find("table_commit"); commit != document.end())
      record.table_commit = {commit->at("name").get<std::string>(), commit->at("modification_time_ms").get<int64_t>()};
    if (content == RecordContent::kWithoutDocuments) record.job_document = record.parameters = nullptr;
    return record;
  });
}

JobRecord read_job_record(Store& store, const VerifiedObject& object, size_t chunk_size, RecordContent content,
                          uint64_t max_policy_bytes) {
  JsonStreamBuffer buffer(store, object, chunk_size);
  std::istream stream(&buffer);
  Bytes text;
  try {
    text =
        parse_content(stream, content == RecordContent::kComplete ? RecordContent::kWithoutPolicies : content).dump();
  } catch (const nlohmann::json::exception& error) {
    throw_internal("cannot decode the stored job record: {}", error.what());
  }
  const uint64_t total_bytes = buffer.get_estimated_bytes();
  const uint64_t omitted_bytes = total_bytes - std::min(total_bytes, estimate_json_memory(text));
  const bool is_too_large = omitted_bytes > max_policy_bytes;
  if (content == RecordContent::kComplete && !is_too_large)
    text = ObjectReader(store, object, chunk_size).read_bytes(object.size);
  JobRecord record = decode_job_record(text, content);
  record.checksum = object.checksum;
  if (is_too_large) record.omitted_policy_bytes = omitted_bytes;
  return record;
}

Bytes encode_outcome(const Outcome& outcome) {
  nlohmann::json document = describe_outcome(outcome);
  document["record_checksum"] = fmt::format("{:016x}", outcome.record_checksum);
  if (!outcome.save_id.empty()) document["save_id"] = outcome.save_id;
  if (outcome.is_tombstone) document["is_tombstone"] = true;
  // An error message may quote input that is not UTF-8.
  return document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n" + outcome.result;
}

Outcome decode_outcome(Bytes bytes, RecordContent content) {
  const size_t header_size = bytes.find('\n');
  if (header_size == ByteView::npos) throw_internal("cannot decode the stored outcome: it has no header line");
  return decode_document(
      ByteView(bytes).substr(0, header_size), "outcome", content, [&](const nlohmann::json& document) {
        Outcome outcome;
        const size_t state_index = JsonField(document, "outcome").get_member("state").get_name_index(kStateNames);
        outcome.state = static_cast<OutcomeState>(state_index);
        outcome.header_size = header_size + 1;
        if (content == RecordContent::kComplete) outcome.result = std::move(bytes.erase(0, outcome.header_size));
        document.at("result_digest").get_to(outcome.result_digest);
        document.at("error").get_to(outcome.error);
        outcome.cause = document.value("cause", ErrorCause::kUnspecified);
        outcome.details = document.at("details");
        outcome.job_document = document.at("job");
        outcome.submitter = document.value("submitter", "");
        document.at("inventory").get_to(outcome.inventory_digest);
        document.at("release").get_to(outcome.release);
        outcome.run_report = document.at("report");
        document.at("completion_time_ms").get_to(outcome.completion_time_ms);
        outcome.record_checksum = std::stoull(document.value("record_checksum", "0"), nullptr, 16);
        outcome.save_id = document.value("save_id", "");
        outcome.is_tombstone = document.value("is_tombstone", false);
        return outcome;
      });
}

}  // namespace exactsplit
