#include "jobs/apply/legacy_request.h"

#include <nlohmann/json.hpp>

#include "common/bytes.h"
#include "common/hash.h"
#include "model/cell_rules.h"
#include "model/policy.h"

namespace exactsplit {
namespace {

// Releases 0.2.0 and 0.3.0 encoded a filter's number as a float64, and 0.4.0 and 0.4.1 as text.
enum class OperandEncoding { kFloat64, kText };

// These were cache keys of those releases. Unlike the current keys, they must never change.
std::string compute_legacy_class_digest(const std::string& input_digest, const Settings& settings,
                                        OperandEncoding encoding) {
  ByteWriter writer;
  const auto write_strings = [&](const auto& texts) {
    for (const std::string& text : texts) writer.write_string(text);
  };
  write_strings(std::array{input_digest, settings.label.column});
  write_strings(settings.label.values);
  writer.write_string(settings.treatment.column.value_or(""));
  writer.write_varint(settings.treatment.values.size());
  write_strings(settings.treatment.values);
  for (const FilterCondition& condition : settings.filter) {
    writer.write_string(condition.column);
    writer.write_string(get_name(condition.comparison));
    writer.write_fixed(condition.is_numeric);
    if (encoding == OperandEncoding::kFloat64) {
      writer.write_fixed(condition.number);
      writer.write_string(condition.text);
    } else {
      writer.write_fixed(condition.integer.has_value());
      writer.write_string(condition.is_numeric ? condition.format_operand() : condition.text);
    }
  }
  return compute_sha256(writer.take_bytes());
}

}  // namespace

std::set<std::string> compute_legacy_request_digests(const std::string& inventory_digest, const Settings& job_settings,
                                                     const nlohmann::json& parameters) {
  const std::string input_digest =
      inventory_digest + compute_cell_rules_digest(parse_policy(parameters.at("policy").dump()).settings);
  std::set<std::string> digests;
  for (const OperandEncoding encoding : {OperandEncoding::kFloat64, OperandEncoding::kText})
    digests.insert(
        compute_sha256(compute_legacy_class_digest(input_digest, job_settings, encoding) + parameters.dump()));
  return digests;
}

}  // namespace exactsplit
