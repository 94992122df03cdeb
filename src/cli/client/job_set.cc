#include "cli/client/job_set.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <set>

#include "cli/files.h"
#include "input/listing/output_overlap.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

// A pool accepts 256 unfinished jobs, which other users need too.
constexpr ptrdiff_t kMaxSubmittedJobCount = 64;

struct NamedJob {
  fs::path path;
  std::string name;
  ResultFiles files;
  JobRequest request;
  std::string id;
  std::optional<Error> error;
};

std::vector<NamedJob> name_jobs(const std::vector<fs::path>& job_paths, const fs::path& output_directory) {
  const auto normalize_path = [](const fs::path& path) { return fs::absolute(path).lexically_normal(); };
  fs::path common_directory = normalize_path(job_paths.front()).parent_path();
  for (const fs::path& path : job_paths) {
    const fs::path directory = normalize_path(path).parent_path();
    while (std::ranges::mismatch(common_directory, directory).in1 != common_directory.end())
      common_directory = common_directory.parent_path();
  }
  std::vector<NamedJob> jobs;
  for (const fs::path& path : job_paths) {
    const std::string name = normalize_path(path).lexically_relative(common_directory).replace_extension();
    if (const auto other = std::ranges::find(jobs, name, &NamedJob::name); other != jobs.end())
      throw_refused("job files {} and {} have the same name {:?}", other->path.string(), path.string(), name);
    jobs.push_back(
        {path, name, {output_directory / (name + ".policy.json"), output_directory / (name + ".report.json")}});
  }
  return jobs;
}

// Records the error of `action`, which is skipped after an earlier one.
void try_action(NamedJob& job, const std::function<void()>& action) {
  try {
    if (!job.error) action();
  } catch (const std::exception& exception) {
    job.error = convert_to_error(exception);
  }
}

// No output may replace an input of any job, or another output. Creates the outputs' directories.
void prepare_outputs(const ClusterOptions& cluster, const std::vector<NamedJob>& jobs) {
  std::vector<fs::path> job_paths;
  std::vector<NamedOutput> outputs;
  std::set<nlohmann::json> job_inputs = {nullptr};
  for (const NamedJob& job : jobs) {
    job_paths.push_back(job.path);
    outputs.push_back({job.files.output_path, "the policy of " + job.path.string()});
    outputs.push_back({job.files.report_path, "the report of " + job.path.string()});
    if (!job.error) job_inputs.insert(job.request.job.at("input"));
  }
  for (const nlohmann::json& job_input : job_inputs) {
    const InputPaths input_paths = list_input_paths(cluster, job_paths, job_input);
    for (const auto& [path, name] : outputs)
      check_output_outside_inputs(path, input_paths.resolve_for_output(path), /*is_directory=*/false);
  }
  for (const auto& [path, name] : outputs) {
    std::error_code error;
    fs::create_directories(path.parent_path(), error);
    if (error) throw_refused("cannot create directory {}: {}", path.parent_path().string(), error.message());
    check_output_path(path, {});
  }
  check_distinct_outputs(outputs);
}

std::string_view describe_error(const Error& error) {
  if (error.get_kind() == ErrorKind::kRefused) return "refused";
  return error.get_kind() == ErrorKind::kUnavailable ? "unavailable" : "failed";
}

}  // namespace

void run_job_set(const ClusterOptions& cluster, const JobRequest& request, const std::vector<fs::path>& job_paths,
                 const fs::path& output_directory) {
  std::vector<NamedJob> jobs = name_jobs(job_paths, output_directory);
  for (NamedJob& job : jobs) {
    job.request = request;
    if (!request.request_id.empty()) job.request.request_id += "/" + job.name;
    try_action(job, [&] { job.request.job = load_job_file(job.path); });
  }
  prepare_outputs(cluster, jobs);

  ClusterClient client(cluster);
  client.discover_workers();
  const auto try_requests = [&](NamedJob& job, const std::function<void()>& action) {
    if (job.error) return;
    try_action(job, action);
    // Throws if the whole cluster is unavailable, so that the other jobs do not each wait for the timeout.
    if (job.error && job.error->get_kind() == ErrorKind::kUnavailable) client.send_request({.path = "/v1/workers"});
  };
  const auto submit = [&](NamedJob& job) {
    try_requests(job, [&] {
      job.id = submit_job(client, job.request).at("id");
      if (!cluster.addresses.empty()) fmt::println(stderr, "job {} submitted from {:?}", job.id, job.path.string());
    });
  };
  auto next_job = jobs.begin();
  for (NamedJob& job : jobs) {
    while (next_job != jobs.end() && &*next_job - &job < kMaxSubmittedJobCount) submit(*next_job++);
    std::string digest;
    try_requests(job, [&] {
      const nlohmann::json status = wait_for_job(client, job.id);
      job.files.write_files(client, status);
      digest = status.at("result_digest");
    });
    print_line(fmt::format("{:?}\t{}\t{}\t{}", job.name, job.error ? describe_error(*job.error) : "succeeded",
                           job.id.empty() ? "-" : job.id,
                           job.error ? fmt::format("{:?}", std::string_view(job.error->what())) : digest));
  }
  const auto has_error = [](const NamedJob& job) { return job.error.has_value(); };
  if (const auto job = std::ranges::find_if(jobs, has_error); job != jobs.end()) {
    throw Error(job->error->get_kind(),
                fmt::format("{} of {} jobs have no policy; the first is {}: {}", std::ranges::count_if(jobs, has_error),
                            jobs.size(), job->path.string(), job->error->what()));
  }
}

}  // namespace exactsplit
