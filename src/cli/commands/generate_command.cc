#include <atomic>
#include <future>
#include <nlohmann/json.hpp>

#include "cli/commands/commands.h"
#include "cli/files.h"
#include "common/file.h"
#include "input/listing/output_overlap.h"
#include "input/synthetic/synthetic_files.h"
#include "model/settings.h"
#include "worker/process/machine_resources.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kMaxFileCount = 999'999;

struct GenerateOptions {
  SyntheticParameters parameters;
  std::string model_name = "loans";
  fs::path output_directory;
  std::string format = "parquet";
  uint32_t total_file_count = 1;
  uint32_t first_file_index = 0;
  uint32_t written_file_count = 0;  // 0: up to the last file.
  bool writes_only_job = false;
};

// Each offer of the model `realistic` about breaks even at its mean effect, so the best treatment depends on the
// features.
nlohmann::ordered_json create_realistic_payoffs(const std::vector<std::string>& treatment_names) {
  constexpr std::array kPositivePayoffs = {271, 267, 264, 260, 257, 254, 251};  // From the first offer to the last.
  nlohmann::ordered_json payoffs = {{treatment_names[0], {{"negative", 0}, {"positive", 300}}}};
  const size_t offer_count = treatment_names.size() - 1;
  for (size_t offer = 0; offer < offer_count; ++offer) {
    const size_t index = offer * (kPositivePayoffs.size() - 1) / std::max<size_t>(offer_count - 1, 1);
    payoffs[treatment_names[offer + 1]] = {{"negative", -0.05}, {"positive", kPositivePayoffs[index]}};
  }
  return payoffs;
}

std::string format_main_job(const SyntheticTable& table, const std::string& input_path) {
  const std::vector<std::string>& names = table.get_column_names();
  const nlohmann::ordered_json mail_cutoff = {{"name", "mail"},    {"score", names[table.get_uplift_score_column()]},
                                              {"select", "above"}, {"objective", "uplift"},
                                              {"scope", "leaf"},   {"max_selected_fraction", 0.3}};
  nlohmann::ordered_json approve_cutoff = {
      {"name", "approve"}, {"score", names[table.get_risk_score_column()]}, {"select", "at_or_below"}};
  nlohmann::ordered_json job = {
      {"format", 2},  // Earlier releases can run this job, which needs no later format.
      {"input", {{"paths", {input_path}}, {"expected_row_count", table.get_parameters().row_count}}},
      {"label", {{"column", names[table.get_label_column()]}}},
      {"treatment", {{"column", names[table.get_treatment_column()]}, {"values", table.get_treatment_names()}}},
      {"tree", {{"criterion", "euclidean"}, {"max_depth", 6}}}};
  if (table.get_parameters().model == SyntheticModel::kRealistic) {
    approve_cutoff["objective"] = "ks";
    job["payoffs"] = create_realistic_payoffs(table.get_treatment_names());
    job["cutoffs"] = {approve_cutoff, mail_cutoff};
  } else {
    approve_cutoff.update({{"objective", "volume"}, {"max_positive_rate", 0.09}});
    job["cutoffs"] = {mail_cutoff, approve_cutoff};
  }
  job["features"] = std::span(names).first(table.get_parameters().feature_count);
  return job.dump(2) + "\n";
}

// Returns the indices of the files that this command writes.
Range select_files(const GenerateOptions& options) {
  if (options.format != "parquet" && options.format != "csv")
    throw_refused("invalid --format {:?}: expected parquet or csv", options.format);
  if (options.total_file_count > kMaxFileCount)
    throw_refused("invalid --files {}: expected at most {}", options.total_file_count, kMaxFileCount);
  Range indices{options.first_file_index, options.total_file_count};
  if (options.written_file_count != 0) indices.end = indices.begin + options.written_file_count;
  if (indices.empty() || indices.end > options.total_file_count) {
    throw_refused("invalid --first-file or --file-count: expected file indices below --files {}",
                  options.total_file_count);
  }
  return indices;
}

// The names are in ascending order.
std::vector<std::string> list_file_names(const GenerateOptions& options) {
  std::vector<std::string> names;
  while (names.size() < options.total_file_count) {
    names.push_back(fmt::format("part-{:06}-of-{:06}.{}", names.size(), options.total_file_count, options.format));
  }
  return names;
}

// The job reads the whole directory, so any other file would add rows.
void check_data_directory(const fs::path& directory, const std::vector<std::string>& file_names) {
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with('.') && !std::ranges::binary_search(file_names, name)) {
      throw_refused("cannot generate data: {} belongs to another data set; remove it or select another --output",
                    entry.path().string());
    }
  }
}

void write_data_files(const GenerateOptions& options, const SyntheticTable& table, Range indices) {
  const fs::path directory = options.output_directory / "data";
  const std::vector<std::string> names = list_file_names(options);
  fs::create_directories(directory);
  check_data_directory(directory, names);
  const auto get_first_row = [&](uint64_t index) {
    return static_cast<uint64_t>(__uint128_t{options.parameters.row_count} * index / names.size());
  };
  const auto write_file = options.format == "csv" ? write_synthetic_csv : write_synthetic_parquet;
  std::atomic<uint64_t> next_index = indices.begin;
  const auto write_files = [&] {
    for (uint64_t index = next_index++; index < indices.end; index = next_index++) {
      const fs::path temporary_path = directory / ("." + names[index]);
      write_file(table, {get_first_row(index), get_first_row(index + 1)}, temporary_path);
      fs::rename(temporary_path, directory / names[index]);
    }
  };
  std::vector<std::future<void>> tasks(std::min<uint64_t>(get_default_thread_count(), indices.size()));
  for (auto& task : tasks) task = std::async(std::launch::async, write_files);
  for (auto& task : tasks) task.get();
}

void generate_data(const GenerateOptions& options) {
  SyntheticParameters parameters = options.parameters;
  parameters.model = parse_synthetic_model(options.model_name);
  const std::unique_ptr<const SyntheticTable> table = create_synthetic_table(parameters);
  const Range file_indices = select_files(options);
  const std::string job = format_main_job(*table, options.writes_only_job ? format_synthetic_uri(parameters) : "data");
  const fs::path job_path = options.output_directory / "job.json";
  if (fs::exists(job_path) && read_file(job_path) != job) {
    throw_refused("cannot generate data: {} holds another job; remove it or select another --output",
                  job_path.string());
  }
  check_output_outside_tables(options.output_directory);
  fs::create_directories(options.output_directory);
  if (!options.writes_only_job) write_data_files(options, *table, file_indices);
  replace_file(job_path, job, {.is_durable = false});
  print_line(job_path.string());
}

}  // namespace

void add_generate_command(CommandLine parent) {
  const auto options = std::make_shared<GenerateOptions>();
  CommandLine command = parent.add_command("generate", "Write synthetic loan offers and a job for them",
                                           "generate --rows 1000000 --features 50 --files 8 --output loans");
  command.add_option("--rows", options->parameters.row_count, "Number of rows", Presence::kRequired);
  command.add_option("--features", options->parameters.feature_count, "Number of features", Presence::kRequired);
  command.add_option("--output", options->output_directory, "Directory for data/ and job.json", Presence::kRequired);
  command.add_option("--model", options->model_name, "loans (large effects) or realistic (weak effects, mixed types)");
  command.add_count_option("--files", options->total_file_count, "Number of files, which are written in parallel");
  command.add_option("--treatments", options->parameters.treatment_count, "Number of treatments, control included");
  command.add_option("--seed", options->parameters.seed, "Seed of all values");
  command.add_option("--format", options->format, "parquet or csv");
  command.add_option("--first-file", options->first_file_index, "Index of the first file to write. Default: 0");
  command.add_count_option("--file-count", options->written_file_count, "Write only this many of the files");
  command.add_flag("--job-only", options->writes_only_job,
                   "Write only a job that reads the same rows from a synthetic:// URI");
  command.set_action(generate_data, options);
}

}  // namespace exactsplit
