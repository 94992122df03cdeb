#include "model/job.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <regex>
#include <set>

#include "common/canonical_json.h"
#include "common/error.h"
#include "common/hash.h"
#include "model/cell_rules.h"
#include "model/constraint_settings.h"
#include "model/infinite_operands.h"
#include "model/json_field.h"
#include "model/reader_rules.h"
#include "model/score_columns.h"
#include "model/settings_fields.h"
#include "model/settings_json.h"
#include "model/text.h"

namespace exactsplit {
namespace {

constexpr std::string_view kDocumentName = "job";

std::string parse_digest(const JsonField& field) {
  if (!is_digest(field.get_string())) field.throw_unexpected("a digest of 64 lower-case hexadecimal digits");
  return field.get_string();
}

JobInput parse_input(const JsonField& field) {
  field.check_keys({"paths", "expected_row_count", "inventory", "filter", "csv", "text_partitions", "typed_partitions",
                    "reader_version", "replay", "name_mapping", "snapshot", "optional_columns", "allowed_prefixes"});
  const JsonField paths = field.get_member("paths");
  JobInput input{.paths = parse_distinct_strings(paths, 1)};
  for (const JsonField& path : paths.list_elements()) {
    if (path.get_string().find('\0') != std::string::npos) path.throw_unexpected("a path without NUL characters");
  }
  for (std::string& path : input.paths) {
    if (path.starts_with("s3a://")) path.replace(0, path.find(':'), "s3");  // Hadoop's name of the scheme.
  }
  if (const auto member = field.find_member("expected_row_count")) input.expected_row_count = member->get_integer(0);
  if (const auto member = field.find_member("inventory")) input.inventory = parse_digest(*member);
  if (const auto member = field.find_member("allowed_prefixes"))
    input.allowed_prefixes = parse_distinct_strings(*member, 1);
  if (const auto member = field.find_member("snapshot")) input.snapshot = parse_snapshot_selector(*member);
  if (const auto member = field.find_member("optional_columns"))
    input.optional_columns = parse_distinct_strings(*member);
  if (const auto member = field.find_member("csv")) input.csv = parse_csv_options(*member);
  if (const auto member = field.find_member("text_partitions")) input.text_partitions = parse_distinct_strings(*member);
  if (const auto member = field.find_member("typed_partitions")) {
    for (const std::string& directory : member->list_keys()) {
      const std::optional<JsonField> text = member->get_nullable_member(directory);
      input.typed_partitions[directory] = text ? text->get_string() : "";
    }
  }
  if (const auto member = field.find_member("reader_version")) {
    input.reader_version = member->get_integer(1, kLatestReaderVersion);
    input.csv.reader_version = input.reader_version;
    input.names_reader_version = true;
  }
  if (const auto member = field.find_member("replay")) {
    input.is_replay = member->get_boolean();
    if (input.is_replay && !input.names_reader_version) member->throw_invalid("requires $.input.reader_version");
  }
  if (const auto member = field.find_member("name_mapping")) {
    if (!input.is_replay) member->throw_invalid("requires $.input.replay");
    for (const std::string& name : member->list_keys())
      input.name_mapping[name] = parse_distinct_strings(member->get_member(name));
  }
  if (input.csv.pinned_layouts && !input.is_unchecked_replay())
    field.get_member("csv").get_member("pinned_layouts").throw_invalid("requires $.input.replay");
  return input;
}

std::set<std::string> parse_categorical(const JsonField& job, const Settings& settings) {
  const auto field = job.find_member("categorical");
  if (!field) return {};
  const std::vector<std::string> names = parse_distinct_strings(*field);
  for (const JsonField& element : field->list_elements()) {
    if (!std::ranges::binary_search(settings.features, element.get_string()))
      element.throw_unexpected("one of $.features");
  }
  return {names.begin(), names.end()};
}

void check_fixed_split_kinds(const JsonField& tree, const std::set<std::string>& categorical) {
  for (const JsonField& entry : tree.get_member("fixed_splits").list_elements()) {
    const auto feature = entry.find_member("feature");
    const bool has_category = entry.find_member("category").has_value();
    if (!feature || categorical.contains(feature->get_string()) == has_category) continue;
    feature->throw_unexpected(has_category ? R"(one of $.categorical, because the entry has a "category")"
                                           : R"(a numeric feature, because the entry has a "threshold")");
  }
}

std::vector<JobColumn> parse_columns(const JsonField& job, const Settings& settings) {
  const std::set<std::string> categorical = parse_categorical(job, settings);
  if (!settings.fixed_nodes.empty()) check_fixed_split_kinds(job.get_member("tree"), categorical);
  const auto check_score = [&](const JsonField& parent) {
    const JsonField score = parent.get_member("score");
    if (categorical.contains(score.get_string()))
      score.throw_unexpected("a numeric column that is not in $.categorical");
  };
  if (const auto cutoffs = job.find_member("cutoffs")) std::ranges::for_each(cutoffs->list_elements(), check_score);
  if (get_constraint_score(settings)) check_score(job.get_member("constraints"));
  std::set<std::string> names = list_score_columns(settings);
  names.insert(settings.features.begin(), settings.features.end());
  std::vector<JobColumn> columns;
  columns.reserve(names.size());
  for (const std::string& name : names) {
    columns.push_back({.name = name,
                       .kind = categorical.contains(name) ? ColumnKind::kCategorical : ColumnKind::kNumeric,
                       .is_feature = std::ranges::binary_search(settings.features, name)});
  }
  return columns;
}

// The settings keep "99.000" as 99, which would not match the cells that are spelled like it.
void check_grouped_missing_values(const JsonField& missing_values) {
  for (const std::string& column : missing_values.list_keys()) {
    for (const JsonField& element : missing_values.get_member(column).list_elements()) {
      if (!element.get_json().is_string()) continue;
      const std::string_view text = trim_text(element.get_json().get_ref<const std::string&>());
      if (text.ends_with(".000") && normalize_class_text(text) != text)
        element.throw_unexpected(R"(an integer without ".000", because input.csv.thousands_separator is ".")");
    }
  }
}

// A policy does not record input.csv, so other files would be filtered by 5 where "5.000" meant 5000.
void check_grouped_operands(std::span<const FilterCondition> filter) {
  static const std::regex grouped_pattern(R"(-?[1-9]\d{0,2}\.\d{3})");
  constexpr size_t kMaxGroupedSize = 8;
  for (const FilterCondition& condition : filter) {
    check_grouped_operands(condition.alternatives);
    if (condition.text.size() > kMaxGroupedSize || !std::regex_match(condition.text, grouped_pattern)) continue;
    throw_refused(
        R"(invalid job at $.input.filter: the string {} for column {} is ambiguous, because input.csv.thousands_separator is "."; give a JSON number)",
        quote_text(condition.text), quote_text(condition.column));
  }
}

// "*" must not hide the two values of a rate column, so that column gets an entry of its own with the other texts.
void exempt_rate_values(Settings& settings) {
  const std::optional<std::string> column = get_rate_column(settings);
  const auto wildcard = settings.missing_values.find("*");
  if (!column || wildcard == settings.missing_values.end()) return;
  const auto is_rate_value = [](const std::string& text) {
    const std::optional<double> number = parse_spelled_number(text);
    return number == 0 || number == 1 || text == "false" || text == "true";
  };
  std::vector<std::string> texts = wildcard->second;
  if (std::erase_if(texts, is_rate_value) > 0) settings.missing_values.try_emplace(*column, std::move(texts));
}

// A key that is added to job files is part of the digest unless it is listed here.
std::string compute_counting_digest(const nlohmann::json& document) {
  // The first five select columns and their edges, which the key of each cached histogram names.
  const std::set<std::string_view> omitted_keys = {"features", "categorical",        "max_bins", "manifest",
                                                   "cutoffs",  "constraints",        "payoffs",  "min_treatment_rows",
                                                   "tree",     "fingerprint_version"};
  nlohmann::json counted = nlohmann::json::object();
  for (const auto& [key, value] : document.items()) {
    if (!omitted_keys.contains(key)) counted[key] = value;
  }
  if (const auto treatment = counted.find("treatment"); treatment != counted.end()) {
    for (const char* key : {"check_balance", "check_columns", "after_columns"}) treatment->erase(key);
  }
  const std::vector<uint8_t> encoded = nlohmann::json::to_cbor(counted);
  return compute_sha256(Bytes(encoded.begin(), encoded.end()));
}

}  // namespace

nlohmann::json parse_job_document(std::string_view text) {
  if (text.size() > kMaxJobBytes) throw_refused("invalid job: the file exceeds the limit of {} bytes", kMaxJobBytes);
  return parse_strict_json(text, kDocumentName);
}

Job parse_job(const nlohmann::json& document) {
  const JsonField root(document, kDocumentName);
  root.check_keys({"format", "input", "label", "treatment", "features", "categorical", "max_bins", "manifest",
                   "payoffs", "min_treatment_rows", "tree", "cutoffs", "missing_values", "types", "fingerprint_version",
                   "outcome", "weight_column", "constraints"});
  Job job{.input = parse_input(root.get_member("input")), .settings = parse_job_settings(root)};
  if (!reader_rules::kExactFilterIntegers.applies_to(job.input.reader_version)) {
    for (FilterCondition& condition : job.settings.filter) {
      condition.integer.reset();
      for (FilterCondition& alternative : condition.alternatives) alternative.integer.reset();
    }
  }
  if (job.settings.sums) job.settings.sums->has_passed_checks = job.input.is_replay_before_release_07();
  if (reader_rules::kInfiniteOperands.applies_to(job.input.reader_version)) convert_infinite_bounds(job.settings);
  if (!job.input.is_replay_before_release_07()) exempt_rate_values(job.settings);
  job.columns = parse_columns(root, job.settings);
  if (const auto max_bins = root.find_member("max_bins")) {
    if (root.find_member("manifest")) max_bins->throw_invalid("excludes $.manifest, which already fixes the bins");
    job.max_bins = max_bins->get_integer(2, kMaxBinCount);
  }
  if (const auto manifest = root.find_member("manifest")) job.manifest = parse_digest(*manifest);
  if (const auto version = root.find_member("fingerprint_version"))
    job.fingerprint_version = version->get_integer(1, 2);
  job.counting_digest = compute_counting_digest(document);
  return job;
}

void check_grouped_literals(const nlohmann::json& document, const Job& job) {
  if (!reader_rules::kGroupedLiterals.applies_to(job.input.reader_version) ||
      job.input.csv.syntax.number_format.thousands_separator != '.')
    return;
  if (const auto missing_values = JsonField(document, kDocumentName).find_member("missing_values"))
    check_grouped_missing_values(*missing_values);
  check_grouped_operands(job.settings.filter);
}

nlohmann::json resolve_input_paths(nlohmann::json document, const std::filesystem::path& job_directory) {
  Job job = parse_job(document);
  // Workers of an earlier release accept a job that needs no later format.
  if (document.contains("format")) document["format"] = job.settings.format;
  std::vector<std::string>& paths = job.input.paths;
  for (std::string& path : paths) {
    if (!is_uri(path)) path = std::filesystem::absolute(job_directory / path).string();
  }
  document["input"]["paths"] = paths;
  return document;
}

bool is_uri(std::string_view path) {
  const size_t scheme_length = path.find("://");
  return scheme_length != std::string_view::npos && scheme_length > 0 && path.find('/') > scheme_length;
}

bool is_digest(std::string_view text) {
  return text.size() == 64 && text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

}  // namespace exactsplit
