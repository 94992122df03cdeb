#include "unit/jobs/simulated_cluster.h"

#include "common/file.h"
#include "input/inspection/file_inspection.h"
#include "model/job.h"
#include "model/manifest_encoding.h"

namespace exactsplit {

SimulatedCluster::SimulatedCluster(SimulatedClusterOptions options)
    : options_(options),
      store_(open_store(directory_.get_path() / "store")),
      job_caches_(options.driver.worker_count),
      job_blocks_(options.driver.worker_count),
      datasets_(options.driver.worker_count) {
  caches_.resize(options.driver.worker_count);
  for (uint32_t index = 0; index < caches_.size(); ++index) clear_cache(index);
}

ProgramDriver& SimulatedCluster::start_job(const nlohmann::json& job_document, const std::string& kind,
                                           const nlohmann::json& parameters) {
  driver_.reset();
  const auto job = std::make_shared<Job>(parse_job(job_document));
  const auto inventory = std::make_shared<Inventory>(build_inventory(job->input, {}, task_runner_));
  JobContext context{
      .job_id = fmt::format("job{}", ++job_count_),
      .kind = kind,
      .traits = get_program_traits(kind),
      .parameters = parameters,
      .job = job,
      .cluster = {options_.driver.worker_count, options_.driver.thread_count, options_.cache_bytes,
                  options_.credit_bytes, std::max<uint64_t>(inventory->row_count / options_.driver.shard_count, 1)},
      .store = store_.get(),
      .task_runner = &task_runner_};
  if (job->manifest) {
    const auto manifest = std::make_shared<Manifest>(decode_manifest(*store_->get(get_manifest_key(*job->manifest))));
    context.load_manifest = [manifest] { return std::shared_ptr(manifest); };
  }
  driver_ = std::make_unique<ProgramDriver>(
      [this, context, inventory](uint32_t index) { return create_worker_program(context, inventory, index); },
      inventory->row_count >> options_.driver.doubling_count, options_.driver);
  return *driver_;
}

std::unique_ptr<JobProgram> SimulatedCluster::create_worker_program(JobContext context,
                                                                    const std::shared_ptr<const Inventory>& inventory,
                                                                    uint32_t worker_index) {
  datasets_[worker_index].reset();
  job_blocks_[worker_index].reset();
  job_caches_[worker_index].reset();
  job_caches_[worker_index] = std::make_unique<JobCache>(*caches_[worker_index]);
  context.cache = job_caches_[worker_index].get();
  job_blocks_[worker_index] = std::make_unique<JobBlocks>(*context.cache);
  context.blocks = job_blocks_[worker_index].get();
  datasets_[worker_index] =
      std::make_unique<Dataset>(inventory, *context.job, InputStorage(), *context.cache, task_runner_);
  context.dataset = datasets_[worker_index].get();
  return create_program(context);
}

void SimulatedCluster::clear_cache(uint32_t worker_index) {
  driver_.reset();
  datasets_[worker_index].reset();
  job_blocks_[worker_index].reset();
  job_caches_[worker_index].reset();
  caches_[worker_index] =
      std::make_unique<Cache>(CacheOptions{options_.cache_bytes, options_.disk_bytes, directory_.get_path() / "cache"});
}

std::string SimulatedCluster::write_input(const std::string& name, ByteView content) {
  const std::filesystem::path path = directory_.get_path() / name;
  replace_file(path, content, {.is_durable = false});
  return path;
}

nlohmann::json create_synthetic_job(uint64_t row_count, uint32_t feature_count) {
  nlohmann::json job = R"({
    "label": {"column": "accepted"},
    "treatment": {"column": "offer", "values": ["control", "offer_1"]},
    "max_bins": 64,
    "tree": {"max_depth": 4},
    "cutoffs": [
      {"name": "mail", "score": "uplift_score", "select": "above", "objective": "uplift", "scope": "leaf"},
      {"name": "ks", "score": "risk_score", "select": "at_or_below", "objective": "ks"}]
  })"_json;
  job["input"]["paths"] = {fmt::format("synthetic://loans?rows={}&features={}&treatments=2", row_count, feature_count)};
  for (uint32_t index = 0; index < feature_count; ++index) job["features"].push_back(fmt::format("f{:04}", index));
  return job;
}

}  // namespace exactsplit
