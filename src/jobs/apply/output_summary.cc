#include "jobs/apply/output_summary.h"

#include <nlohmann/json.hpp>

#include "common/hash.h"
#include "model/job.h"
#include "model/json_field.h"
#include "store/object_format.h"
#include "store/store.h"
#include "store/unreadable_object.h"

namespace exactsplit {
namespace {

constexpr size_t kSecretSize = 32;

std::string get_secret_key(const std::string& job_id, uint64_t record_checksum) {
  return fmt::format("jobs/{}/{:016x}/secret", job_id, record_checksum);
}

}  // namespace

std::optional<OutputSummary> parse_output_summary(ByteView summary) {
  try {
    const nlohmann::json document = parse_strict_json(summary, "summary");
    const JsonField root(document, "summary");
    for (const char* key : {"row_count", "filtered_row_count"}) std::ignore = root.get_member(key).get_integer(0);
    for (const char* key : {"inventory", "policy"}) {
      if (!is_digest(root.get_member(key).get_string())) return std::nullopt;
    }
    return OutputSummary{root.get_member("inventory").get_string(), root.get_member("file_count").get_integer(0)};
  } catch (const Error&) {
    return std::nullopt;
  }
}

void put_output_secret(Store& store, const std::string& job_id, uint64_t record_checksum) {
  store.put_unconfirmed(get_secret_key(job_id, record_checksum),
                        encode_object(encode_hex(generate_random_bytes(kSecretSize))));
}

std::optional<Bytes> sign_output_summary(Store& store, const std::string& job_id, uint64_t record_checksum,
                                         ByteView summary) {
  std::optional<Bytes> secret;
  try {
    secret = repeat_read_if_corrupt([&] { return store.get_without_barrier(get_secret_key(job_id, record_checksum)); });
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kInternal) throw;
  }
  if (!secret) return std::nullopt;
  // All hashed messages have the same length, so no signature can be extended to another.
  return compute_sha256(*secret + compute_sha256(summary)) + "\n";
}

}  // namespace exactsplit
