#include "jobs/apply/legacy_request.h"

#include <nlohmann/json.hpp>

#include "common/bytes.h"
#include "common/hash.h"
#include "model/policy.h"

namespace exactsplit {
namespace {

// Releases 0.2.0 and 0.3.0 encoded a filter's number as a float64, and 0.4.0 and 0.4.1 as text.
enum class OperandEncoding { kFloat64, kText };

// These were cache keys of those releases. Unlike the current keys, they must never change.
std::string compute_legacy_rules_digest(const Settings& settings) {
  if (settings.format == 1 && settings.types.empty()) return "";
  ByteWriter writer;
  writer.write_varint(settings.missing_values.size());
  for (const auto& [column_name, texts] : settings.missing_values) {
    writer.write_string(column_name);
    writer.write_varint(texts.size());
    for (const std::string& text : texts) writer.write_string(text);
  }
  if (settings.missing_values.contains("*")) {
    for (const std::string& feature : settings.features) writer.write_string(feature);
    for (const CutoffSettings& cutoff : settings.cutoffs) writer.write_string(cutoff.score);
    if (settings.treatment.strata) writer.write_string(*settings.treatment.strata);
  }
  for (const auto& [column_name, type] : settings.types) {
    writer.write_string("");  // No column has this name.
    writer.write_string(column_name);
    writer.write_varint(static_cast<uint64_t>(type.kind));
    writer.write_string(type.date_format);
    writer.write_fixed(type.is_added_to_policy);
    writer.write_varint(settings.format);
  }
  return compute_sha256(writer.take_bytes());
}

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
      inventory_digest + compute_legacy_rules_digest(parse_policy(parameters.at("policy").dump()).settings);
  std::set<std::string> digests;
  for (const OperandEncoding encoding : {OperandEncoding::kFloat64, OperandEncoding::kText})
    digests.insert(
        compute_sha256(compute_legacy_class_digest(input_digest, job_settings, encoding) + parameters.dump()));
  return digests;
}

}  // namespace exactsplit
