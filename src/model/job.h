#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/column.h"
#include "model/csv_options.h"
#include "model/reader_version.h"
#include "model/settings.h"
#include "model/snapshot_selector.h"

namespace exactsplit {

inline constexpr size_t kMaxJobBytes = size_t{16} << 20;

struct JobInput {
  std::vector<std::string> paths;  // At least one. URIs, or paths as the document gives them.
  std::optional<uint64_t> expected_row_count;
  std::optional<std::string> inventory;  // Digest of a stored file list. The parser does not require it for local://.
  std::vector<std::string> allowed_prefixes;  // If there are any, a new inventory is confined to them.
  SnapshotSelector snapshot;                  // Of the table that `paths` names.
  std::vector<std::string> optional_columns;  // These are missing in the rows of a plain file that lacks them.
  CsvOptions csv;
  std::vector<std::string> text_partitions;             // Partition columns that are read as spelled.
  std::map<std::string, std::string> typed_partitions;  // By NAME=VALUE: its text, whatever the column's type is.
  uint32_t reader_version = kLatestReaderVersion;       // For a new inventory. A stored inventory keeps its own.
  bool names_reader_version = false;
  // The job repeats an accepted one, so the checks that later releases or a table's later commits added are off.
  bool is_replay = false;
  // Only in a replay: the stored names of an Iceberg table's columns, which replace the table's name mapping.
  std::map<std::string, std::vector<std::string>> name_mapping;

  // Returns whether that release did not compare files with their partition directories, pages with their offset
  // index, or a cited inventory with its job.
  [[nodiscard]] bool is_unchecked_replay() const { return is_replay && reader_version <= kReaderVersionOfRelease04; }

  // Returns whether the job repeats one that release 0.6.0 or an earlier one accepted, so that no later refusal
  // applies.
  [[nodiscard]] bool is_replay_before_release_07() const {
    return is_replay && reader_version <= kReaderVersionOfRelease06;
  }
};

// A validated job. input.filter is in settings.filter.
struct Job {
  JobInput input;
  Settings settings;
  std::vector<JobColumn> columns;  // The distinct features and scores, in UTF-8 byte order. May be empty.
  uint32_t max_bins = 4096;
  std::optional<std::string> manifest;          // Digest of a stored manifest.
  std::optional<uint32_t> fingerprint_version;  // 1 or 2.
  // Of the document, without the keys that are known to change neither the counted rows nor their classes and sums.
  std::string counting_digest;
};

// Parses the text of a job file as JSON. A byte-order mark is skipped. Throws kRefused for invalid JSON, a duplicate
// key, more than kMaxJobBytes, or deep nesting.
nlohmann::json parse_job_document(std::string_view text);

// Validates a job document and fills in the defaults. Throws kRefused with the JSON path of the first error.
Job parse_job(const nlohmann::json& document);

// Refuses strings such as "5.000" that a policy would record as other numbers than the job's CSV files mean. It is
// separate from parse_job, which must accept the stored jobs of earlier releases.
void check_grouped_literals(const nlohmann::json& document, const Job& job);

// Returns `document` with each relative path of input.paths made absolute against `job_directory`. URIs are unchanged.
// Throws as parse_job does.
nlohmann::json resolve_input_paths(nlohmann::json document, const std::filesystem::path& job_directory);

// Returns whether `path` begins with SCHEME://.
bool is_uri(std::string_view path);

// Returns whether `text` is 64 lower-case hexadecimal digits.
bool is_digest(std::string_view text);

}  // namespace exactsplit
