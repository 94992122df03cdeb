#include <unistd.h>

#include "audit/bundle.h"
#include "cli/client/job_client.h"
#include "cli/client/output_check.h"
#include "cli/client/policy_job.h"
#include "cli/client/training_job.h"
#include "cli/commands/commands.h"
#include "cli/commands/export_scan.h"
#include "cli/files.h"
#include "cli/options/input_options.h"
#include "cli/options/training_filter_options.h"
#include "common/canonical_json.h"
#include "common/hash.h"
#include "jobs/apply/drift_check.h"
#include "model/infinite_operands.h"
#include "render/policy_sql.h"
#include "scoring/policy/policy_check.h"
#include "worker/job_store/job_record.h"

namespace exactsplit {
namespace {

constexpr std::string_view kDefaultDialect = "duckdb";  // The only one that reads files.

constexpr std::string_view kTableComment =
    R"(-- The query decides the table's values. For Parquet files, export with --input, which reads them as apply does.
-- In a view, hive_partitioning replaces a file's column by a directory's value, and CSV needs all_varchar=true.
)";

struct ExportOptions {
  std::string source;  // A policy file or a job id.
  bool exports_sql = false;
  bool exports_bundle = false;
  bool has_distinct_spellings = false;
  bool allows_drift = false;
  TrainingFilterOptions training_filter;
  InputOptions input;  // Only its paths and types.
  std::string table;
  std::string dialect{kDefaultDialect};
  std::filesystem::path output_path;
  ClusterOptions cluster;

  [[nodiscard]] bool has_job_id() const { return is_job_id(source) && !std::filesystem::exists(source); }
};

nlohmann::json wait_for_train_job(ClusterClient& client, const std::string& job_id) {
  nlohmann::json status = wait_for_job(client, job_id);
  if (status.at("kind") != "train") {
    throw_refused("cannot export job_id={}: kind={}, expected \"train\"", job_id, status.at("kind").dump());
  }
  return status;
}

void check_output_outside_job(const ExportOptions& options, ClusterClient& client, const nlohmann::json& status) {
  if (options.output_path.empty()) return;
  check_output_path(options.output_path, list_input_paths(options.cluster, {}, fetch_job_input(client, status)));
}

Bytes load_policy_bytes(const ExportOptions& options) {
  if (!options.has_job_id()) return read_user_file(options.source);
  ClusterClient client(options.cluster);
  const nlohmann::json status = wait_for_train_job(client, options.source);
  check_output_outside_job(options, client, status);
  return fetch_job_result(client, status);
}

// Starts no workers for a default store without results and manifests.
void check_policy_file(const ClusterOptions& cluster, const Policy& policy) {
  const auto has_objects = [](const char* prefix) { return std::filesystem::exists(get_default_store() / prefix); };
  if (cluster.addresses.empty() && cluster.store_uri.empty() && !has_objects("outcomes") && !has_objects("manifests"))
    return;
  ClusterClient client(cluster);
  check_policy_against_store(client, policy);
}

// Returns the job by which `apply` would read `job_input`, or the table if that is null.
Job create_apply_job(const ExportOptions& options, const Policy& policy, nlohmann::json job_input) {
  if (job_input.is_null()) job_input["paths"] = {"/"};  // A job needs a path, but this one is never listed.
  inherit_conditions(policy.settings.filter, job_input);
  RoutingOptions routing;
  routing.input = options.input;
  return parse_job(routing.create_request("apply", job_input, {{"policy", &policy}}, {}).job);
}

SqlInput create_sql_input(const ExportOptions& options, const Policy& policy, const Job& job) {
  if (options.input.paths.empty()) return create_table_input(options.table, get_sql_dialect(options.dialect));
  ParquetScanPlan plan = plan_parquet_scan(policy, job);
  for (const std::string& name : plan.omitted_columns) {
    fmt::println(stderr, "warning: the query omits the unused column {}, because DuckDB misreads its decimals",
                 quote_text(name));
  }
  if (!options.output_path.empty())
    plan.known_paths.insert(std::filesystem::absolute(options.output_path).lexically_normal());
  return create_parquet_input(plan);
}

void export_sql(const ExportOptions& options) {
  if (options.input.paths.empty() == options.table.empty()) {
    throw_refused(
        "cannot export SQL: expected exactly one of --input PATH, for Parquet files, and --table NAME, for a table or "
        "view");
  }
  const SqlDialect& dialect = get_sql_dialect(options.dialect);
  const bool reads_files = options.dialect == kDefaultDialect;
  if (!reads_files && options.table.empty())
    throw_refused("cannot export SQL with --dialect={} and --input: only DuckDB's query reads files; give --table",
                  options.dialect);
  check_utf8_values("--table", {options.table});
  check_utf8_values("--input", options.input.paths);
  nlohmann::json job_input;
  if (!options.input.paths.empty()) job_input = options.input.build_input();
  check_output_path(options.output_path, list_input_paths(options.cluster, {options.source}, job_input));
  Policy policy = parse_policy(load_policy_bytes(options));
  check_policy_counts(policy);
  if (!options.has_job_id()) check_policy_file(options.cluster, policy);
  const std::string digest = compute_sha256(encode_policy(policy));
  options.training_filter.check_choice(policy.settings.filter);
  if (options.training_filter.omits_filter) policy.settings.filter.clear();
  const Job job = create_apply_job(options, policy, job_input);
  policy.settings = add_job_types(policy.settings, job.settings);
  convert_infinite_bounds(policy.settings);  // As in `job`. A policy of an earlier release has them as text.
  std::vector<DecisionDistribution> distributions;
  if (!options.allows_drift) distributions = list_training_distributions(policy, PolicyRouter(policy));
  write_output(options.output_path, fmt::format("-- The decisions of the exactsplit policy {}\n{}{}", digest,
                                                reads_files && job_input.is_null() ? kTableComment : "",
                                                render_policy_sql(policy, create_sql_input(options, policy, job),
                                                                  {.checks_spellings = !options.has_distinct_spellings,
                                                                   .checks_matches = !options.allows_drift,
                                                                   .training_distributions = distributions},
                                                                  dialect)));
}

void export_bundle(const ExportOptions& options) {
  if (options.output_path.empty() && isatty(STDOUT_FILENO) != 0) {
    throw_refused("cannot write a bundle to a terminal, because it is binary; give --output");
  }
  const auto policy = options.has_job_id() ? std::nullopt : std::optional(parse_policy(read_user_file(options.source)));
  ClusterClient client(options.cluster);
  const nlohmann::json status =
      policy ? get_job_of_policy(client, *policy) : wait_for_train_job(client, options.source);
  check_output_outside_job(options, client, status);
  Bundle bundle{.outcome = fetch_job_outcome(client, status), .policy = fetch_job_result(client, status)};
  const OutcomeSummary outcome = parse_outcome_summary(bundle.outcome);
  bundle.inventory = client.send_long_request({.path = "/v1/inventories/" + outcome.inventory_digest});
  bundle.manifest = fetch_encoded_manifest(client, outcome.manifest_digest);
  const Bytes bytes = encode_bundle(bundle);
  write_output(options.output_path, bytes);
  fmt::println(stderr, "exported job {}\npolicy   {}\nbundle   {}", status.value("id", ""), outcome.policy_digest,
               compute_sha256(bytes));
}

void export_policy(const ExportOptions& options) {
  if (options.exports_sql == options.exports_bundle) throw_refused("expected exactly one of --sql and --bundle");
  if (options.exports_sql) return export_sql(options);
  if (!options.input.paths.empty()) throw_refused("cannot export a bundle with --input, which is an option of --sql");
  check_output_path(options.output_path, list_input_paths(options.cluster, {options.source}));
  export_bundle(options);
}

}  // namespace

void add_export_command(CommandLine parent) {
  const auto options = std::make_shared<ExportOptions>();
  CommandLine command = parent.add_command(
      "export", "Write a policy as SQL, or its job as a bundle for `verify`",
      "export policy.json --sql --input applicants/ --output policy.sql\n"
      "  exactsplit export policy.json --sql --dialect spark --table applicants --output policy.sql\n"
      "  exactsplit export policy.json --bundle --output policy.bundle");
  command.add_option("SOURCE", options->source, "Policy file or job id", Presence::kRequired);
  command.add_flag("--sql", options->exports_sql, "Write a query that yields each row's decisions");
  command.add_option("--dialect", options->dialect, "With --sql: duckdb (the default), postgresql or spark");
  command.add_flag("--bundle", options->exports_bundle,
                   "Write the job, manifest, inventory, policy and run report from the store as one file");
  command.add_repeated_option("--input", options->input.paths,
                              "With --sql: a Parquet file, directory or pattern that the query reads. Repeatable");
  command.add_option("--table", options->table, "With --sql: the table or view that the query reads, as [SCHEMA.]NAME");
  command.add_repeated_option("--type", options->input.types, "With --sql: COLUMN=TYPE, as for apply. Repeatable");
  command.add_flag("--distinct-spellings", options->has_distinct_spellings,
                   "With --sql: accept values that differ from a category only in spelling");
  command.add_flag("--allow-drift", options->allows_drift, "With --sql: accept rows that differ grossly from training");
  options->training_filter.add_options(command);
  command.add_option("--output", options->output_path, "Write to this file instead of standard output");
  options->cluster.add_connection_options(command);
  command.set_action(export_policy, options);
}

}  // namespace exactsplit
