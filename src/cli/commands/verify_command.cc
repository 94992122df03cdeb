#include <algorithm>
#include <set>

#include "audit/bundle.h"
#include "audit/differences.h"
#include "cli/client/job_client.h"
#include "cli/commands/commands.h"
#include "cli/files.h"
#include "cli/options/input_options.h"
#include "common/hash.h"
#include "input/cells/value_text.h"
#include "input/inspection/pinned_csv_options.h"
#include "input/inventory/inventory.h"
#include "input/inventory/partition_columns.h"
#include "input/paths/file_uri.h"
#include "input/tables/table_root.h"
#include "model/job.h"
#include "model/json_field.h"
#include "model/manifest_encoding.h"
#include "model/policy.h"
#include "model/reader_rules.h"

namespace exactsplit {
namespace {

struct VerifyOptions {
  std::filesystem::path bundle_path;
  std::vector<std::string> input_paths;  // Empty: the files that the bundle lists.
  std::string csv_options;               // JSON. Empty: those of the original job.
  std::string snapshot;                  // Empty: that of the bundle, or with input_paths the current one.
  ClusterOptions cluster;

  [[nodiscard]] bool has_other_files() const { return !input_paths.empty() || !snapshot.empty(); }
};

[[noreturn]] void throw_data_mismatch(const std::string& difference) {
  throw Error(ErrorKind::kMismatch, "the data differs: " + difference);
}

// Releases up to 0.4.1 read a cited inventory's files in its dialect, whatever input.csv said.
void copy_csv_dialect(const Inventory& inventory, bool has_other_files, nlohmann::json& input) {
  const auto file = std::ranges::find_if(inventory.files, [](const InputFile& file) { return file.csv.has_value(); });
  if (file == inventory.files.end()) return;
  nlohmann::json csv = encode_csv_syntax(file->csv->dialect.syntax);
  const nlohmann::json original_csv = input.value("csv", nlohmann::json::object());
  for (const char* key : {"header_line", "footer_line_count", "unnamed_field"}) {
    if (original_csv.contains(key)) csv[key] = original_csv.at(key);
  }
  // The paths may take the other half of a job.
  if (nlohmann::json layouts = encode_pinned_csv_layouts(inventory); layouts.dump().size() < kMaxJobBytes / 2)
    csv["pinned_layouts"] = std::move(layouts);
  const char delimiter = file->csv->dialect.delimiter;
  // Other files may have been exported with another delimiter.
  const bool has_same_delimiter = !has_other_files || original_csv.contains("delimiter");
  if (has_same_delimiter && std::ranges::all_of(inventory.files, [&](const InputFile& other) {
        return !other.csv || other.csv->dialect.delimiter == delimiter;
      })) {
    csv["delimiter"] = std::string(1, delimiter);
  }
  input["csv"] = std::move(csv);
}

void pin_partition_types(const OutcomeSummary& original, const Inventory& inventory, const VerifyOptions& options,
                         nlohmann::json& input) {
  // Other files may lack or add directories that keep a column from being read as numbers.
  const JobInput original_input = parse_job(original.job_document).input;
  const PartitionValues partitions(inventory, original_input.text_partitions, original_input.typed_partitions);
  // A job cannot use a column whose name is not UTF-8.
  for (const std::string& name : partitions.list_mixed_columns()) {
    if (is_valid_utf8(name)) input["text_partitions"].push_back(name);
  }
  if (options.has_other_files() && input.contains("filter")) {
    for (const auto& [directory, text] : partitions.get_type_dependent_texts()) {
      if (is_valid_utf8(directory))
        input["typed_partitions"][directory] = text.empty() ? nlohmann::json() : nlohmann::json(text);
    }
  }
}

// An Iceberg table has one name mapping for all snapshots, which later schemas change.
void pin_name_mapping(const TableDescription& table, nlohmann::json& input) {
  if (table.format != TableFormat::kIceberg || !input.contains("snapshot") ||
      parse_snapshot_selector(JsonField(input.at("snapshot"), "--snapshot")).id != table.snapshot.id)
    return;
  for (const TableColumn& column : table.columns) {
    std::set<std::string> names(column.stored_names.begin(), column.stored_names.end());
    names.erase("");
    if (!names.empty()) input["name_mapping"][column.name] = names;
  }
}

void select_rerun_files(const Inventory& inventory, const VerifyOptions& options, nlohmann::json& job) {
  const auto is_table = [](const std::string& path) { return !is_uri(path) && find_plain_table_format(path); };
  // Version 1 reads a table's directory as plain files.
  if (!reader_rules::kTables.applies_to(inventory.reader_version) &&
      (!options.snapshot.empty() || (reader_rules::kDirectoryChecks.applies_to(inventory.reader_version) &&
                                     std::ranges::any_of(options.input_paths, is_table)))) {
    throw_refused(
        "cannot verify on a table: the bundle has reader version {}, which reads no tables; export the snapshot to "
        "Parquet, and pass that as --input",
        inventory.reader_version);
  }
  nlohmann::json& input = job.at("input");
  input.erase("snapshot");
  input.erase("name_mapping");
  if (!options.snapshot.empty()) {
    input["snapshot"] = parse_snapshot_option(options.snapshot);
    const SnapshotSelector selected = parse_snapshot_selector(JsonField(input.at("snapshot"), "--snapshot"));
    const SnapshotSelector original = inventory.table ? inventory.table->snapshot : SnapshotSelector();
    // The job's column names are those of the bundle's schema. A copy of the table keeps the ids of both.
    if (selected.id && original.schema_id && (options.input_paths.empty() || selected.id == original.id))
      input["snapshot"]["schema_id"] = *original.schema_id;
  } else if (inventory.table && options.input_paths.empty()) {
    input["snapshot"] = encode_snapshot_selector(inventory.table->snapshot);
  }
  if (inventory.table) pin_name_mapping(*inventory.table, input);
  if (!options.input_paths.empty()) {
    input["paths"] = options.input_paths;
  } else if (inventory.table) {
    // Later commits may have deleted an Iceberg metadata file. On S3, the worker that resolves the table finds that
    // out.
    const std::string path = input.at("paths").at(0);
    std::error_code error;
    if (!is_uri(path) && !std::filesystem::exists(path, error)) input["paths"][0] = get_table_directory(path);
  } else {
    nlohmann::json original_paths = std::exchange(input.at("paths"), nlohmann::json::array());
    for (const InputFile& file : inventory.files) input.at("paths").push_back(file.uri);
    // If the URIs would not fit into a job, the original paths are listed again.
    if (job.dump().size() >= kMaxJobBytes / 2) input["paths"] = std::move(original_paths);
  }
}

// Returns the original job with the user's input or else the inventory's files, and without the keys that pin them.
nlohmann::json create_rerun_job(const OutcomeSummary& original, const Inventory& inventory,
                                const VerifyOptions& options) {
  nlohmann::json job = original.job_document;
  if (original.fingerprint_version) job["fingerprint_version"] = *original.fingerprint_version;
  nlohmann::json& input = job.at("input");
  const bool cites_inventory = input.erase("inventory") > 0;
  input.erase("expected_row_count");
  input["reader_version"] = inventory.reader_version;
  input["replay"] = true;
  if (!inventory.table) pin_partition_types(original, inventory, options, input);
  select_rerun_files(inventory, options, job);
  if (!options.csv_options.empty()) {
    input["csv"] = parse_strict_json(options.csv_options, "--csv");
  } else if (inventory.reader_version <= kReaderVersionOfRelease04 && cites_inventory) {
    copy_csv_dialect(inventory, !options.input_paths.empty(), input);
  }
  return resolve_input_paths(std::move(job), std::filesystem::current_path());
}

// Too few rows under local:// may mean that a worker is down, so there a row count other than `row_counts` is a refusal
// and not a difference. Elsewhere they are stated only after a refusal, such as that of an empty directory, which the
// original job may have avoided so. Leaves the one that matched in `job`.
nlohmann::json request_rerun_inventory(ClusterClient& client, nlohmann::json& job, std::set<uint64_t> row_counts) {
  const bool is_local = std::ranges::any_of(parse_job(job).input.paths, is_local_uri);
  std::string refusal;
  while (true) {
    if (is_local || !refusal.empty())
      job["input"]["expected_row_count"] = row_counts.extract(row_counts.begin()).value();
    try {
      return request_inventory(client, job);
    } catch (const Error& error) {
      if (error.get_kind() != ErrorKind::kRefused) throw;
      if (is_local || refusal.empty()) refusal = error.what();
      if (row_counts.empty()) throw_refused("{}\n--input replaces the files that the bundle lists", refusal);
    }
  }
}

// Makes `job` cite its inventory, after comparing the row count. Other files than the bundle's may have any rows that
// the filter removes.
void pin_input(ClusterClient& client, const OutcomeSummary& original, size_t original_file_count, bool has_other_files,
               nlohmann::json& job) {
  const uint64_t input_row_count = original.get_input_row_count();
  const bool ignores_filtered_rows = has_other_files && !parse_job(job).settings.filter.empty();
  const nlohmann::json inventory = request_rerun_inventory(
      client, job, {input_row_count, ignores_filtered_rows ? original.row_count : input_row_count});
  if (const size_t file_count = inventory.at("file_count"); file_count > original_file_count && !has_other_files) {
    throw_refused(
        "cannot verify: the URIs of the bundle's {} files do not fit into a job, and the original paths now have {} "
        "files; select the rows of the bundle with --input",
        original_file_count, file_count);
  }
  if (const uint64_t row_count = inventory.at("row_count"); row_count != input_row_count && !ignores_filtered_rows) {
    throw_data_mismatch(describe_difference("the input's row_count", input_row_count, row_count));
  }
  job["input"]["inventory"] = inventory.at("digest");
}

Bytes replace_filtered_row_count(ByteView policy_bytes, uint64_t filtered_row_count) {
  Policy policy = parse_policy(policy_bytes);
  policy.filtered_row_count = filtered_row_count;
  return encode_policy(policy);
}

// The original rows were accepted under the same settings, so a refusal of these rows is a difference.
nlohmann::json rerun_job(ClusterClient& client, const OutcomeSummary& original, const nlohmann::json& job) {
  // Up to release 0.4.1, a job could name an earlier version than its inventory had, which rounded its filter.
  nlohmann::json submitted_job = job;
  nlohmann::json& reader_version = submitted_job.at("input").at("reader_version");
  reader_version = std::min(reader_version.get<uint32_t>(), parse_job(original.job_document).input.reader_version);
  // The cited inventory has the offsets now.
  if (submitted_job.at("input").contains("csv")) submitted_job.at("input").at("csv").erase("pinned_layouts");
  const std::string job_id =
      submit_job(client, {.job = submitted_job, .random_id_prefix = kRerunRequestPrefix}).at("id");
  try {
    return wait_for_job(client, job_id);
  } catch (const Error& error) {
    if (error.get_cause() != ErrorCause::kInputContent) throw;
    // A file that got a new version during the rerun may still hold the same rows.
    nlohmann::json unpinned_job = job;
    unpinned_job.at("input").erase("inventory");
    if (request_inventory(client, unpinned_job).at("digest") != job.at("input").at("inventory")) throw;
    throw_data_mismatch(fmt::format("the original job succeeded, but the rerun was refused: {}", error.what()));
  }
}

std::optional<std::string> find_data_difference(ClusterClient& client, ByteView original_manifest,
                                                const OutcomeSummary& original, const OutcomeSummary& rerun) {
  if (rerun.row_count != original.row_count) {
    return describe_difference("the row_count after the filter", original.row_count, rerun.row_count);
  }
  if (rerun.manifest_digest != original.manifest_digest) {
    return describe_manifest_difference(decode_manifest(original_manifest),
                                        decode_manifest(fetch_encoded_manifest(client, rerun.manifest_digest)));
  }
  if (rerun.data_fingerprint != original.data_fingerprint) {
    return describe_difference("the data fingerprint", fmt::format("{:?}", original.data_fingerprint),
                               fmt::format("{:?}", rerun.data_fingerprint));
  }
  return std::nullopt;
}

void verify_bundle(const VerifyOptions& options) {
  const Bytes bytes = read_user_file(options.bundle_path);
  const Bundle bundle = decode_bundle(bytes);
  const OutcomeSummary original = parse_outcome_summary(bundle.outcome);
  const Inventory inventory = decode_inventory(bundle.inventory);
  nlohmann::json job = create_rerun_job(original, inventory, options);

  ClusterClient client(options.cluster);
  client.discover_workers();
  pin_input(client, original, inventory.files.size(), options.has_other_files(), job);
  if (job.contains("manifest")) {
    client.send_long_request({.method = "POST", .path = "/v1/manifests/encoded", .body = bundle.manifest});
  }
  const nlohmann::json status = rerun_job(client, original, job);

  const OutcomeSummary rerun = parse_outcome_summary(fetch_job_outcome(client, status));
  Bytes policy = fetch_job_result(client, status);
  std::string exception;
  if (rerun.filtered_row_count != original.filtered_row_count) {
    policy = replace_filtered_row_count(policy, original.filtered_row_count);
    exception = ", except that " +
                describe_difference("filtered_row_count", original.filtered_row_count, rerun.filtered_row_count);
  }
  const std::string policy_comparison =
      policy == bundle.policy ? "the policy is equal" + exception
                              : "the policy differs: " + describe_policy_difference(bundle.policy, policy);
  if (const auto difference = find_data_difference(client, bundle.manifest, original, rerun)) {
    throw_data_mismatch(*difference + "\n" + policy_comparison);
  }
  if (policy != bundle.policy) throw Error(ErrorKind::kMismatch, policy_comparison + "\nthe data is equal");
  print_line(
      fmt::format("verified: job {} counted the same {} rows and computed the same policy{}\npolicy   {}\nbundle   {}",
                  status.value("id", ""), rerun.row_count, exception, original.policy_digest, compute_sha256(bytes)));
  if (const auto outcome = nlohmann::json::parse(bundle.outcome); outcome.contains("submitter"))
    print_line("submitter " + outcome.at("submitter").dump(-1, ' ', /*ensure_ascii=*/true));
}

}  // namespace

void add_verify_command(CommandLine parent) {
  const auto options = std::make_shared<VerifyOptions>();
  CommandLine command =
      parent.add_command("verify", "Rerun a bundle's job, and exit with code 4 if the data or the policy differs",
                         "verify policy.bundle --input archive/loans --workers 4");
  command.add_option("BUNDLE", options->bundle_path, "Output of `export --bundle`", Presence::kRequired);
  command.add_repeated_option("--input", options->input_paths,
                              "File, directory or URI to read instead of the bundle's files. Repeatable");
  command.add_option("--snapshot", options->snapshot,
                     "The table's snapshot to read instead of the bundle's: version=NUMBER, id=NUMBER or time=TIME");
  command.add_option("--csv", options->csv_options, "JSON object that replaces the job's input.csv, such as {}");
  options->cluster.add_job_options(command);
  command.set_action(verify_bundle, options);
}

}  // namespace exactsplit
