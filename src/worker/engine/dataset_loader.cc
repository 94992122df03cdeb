#include "worker/engine/dataset_loader.h"

#include <fmt/ranges.h>

#include <ranges>
#include <set>

#include "common/hash.h"
#include "filter/file_pruning.h"
#include "input/dataset.h"
#include "input/inventory/inventory.h"
#include "input/io/cache_generation.h"
#include "input/io/input_path.h"
#include "jobs/checks/weight_validation.h"
#include "jobs/memory/memory_demand.h"
#include "model/policy.h"
#include "step/program_traits.h"
#include "store/content_object.h"
#include "worker/inventory/inventory_service.h"

namespace exactsplit {

std::string describe_dataset_rows(const Dataset* dataset, const RangeSet& rows) {
  RangeSet listed_rows;
  std::set<std::string> paths;
  for (const RowRange& range : rows.get_ranges() | std::views::take(kMaxDescribedItemCount)) {
    listed_rows.insert(range);
    if (dataset == nullptr) continue;
    for (const std::string& path : dataset->list_files(range)) paths.insert(path);
  }
  return fmt::format("{} rows, among them rows {} of the files {}", rows.size(), listed_rows.to_string(),
                     paths | std::views::take(kMaxDescribedItemCount));
}

DatasetLoader::DatasetLoader(EngineResources& resources, JobDefinition& definition, FileListRunner& file_list_runner,
                             JobCache& cache, TaskQueue& task_queue)
    : resources_(resources),
      definition_(definition),
      file_list_runner_(file_list_runner),
      cache_(cache),
      task_queue_(task_queue) {}

DatasetLoader::~DatasetLoader() = default;

std::shared_ptr<Dataset> DatasetLoader::load_dataset(const std::string& inventory_digest, const Upstream& upstream) {
  definition_.load_job(upstream);
  const std::lock_guard load_lock(load_mutex_);
  std::shared_ptr<Dataset> dataset = find_shared_dataset();
  if (dataset) return dataset;
  file_list_runner_.run_attempt([&](FileListMemory& memory) {
    dataset = create_dataset(resources_.services.inventory_service.load_inventory(inventory_digest, upstream, memory));
  });
  return dataset;
}

std::shared_ptr<Dataset> DatasetLoader::create_dataset(const std::shared_ptr<const Inventory>& inventory) {
  if (auto dataset = find_shared_dataset()) return dataset;
  const auto record = definition_.load_record();
  if (needs_fresh_input_) {
    for (const InputFile& file : inventory->files) invalidate_cached_content(file.uri);
  }
  std::optional<Policy> policy;
  const ProgramTraits& traits = get_program_traits(record->kind);
  if (const nlohmann::json* document = traits.find_row_policy(record->parameters))
    policy = parse_policy(document->dump());
  const auto job = definition_.load_job();
  const InputStorage storage =
      confine_storage(resources_.options.storage, record->input_prefixes, record->output_prefixes);
  const auto open_dataset = [&](const std::vector<bool>& is_pruned) {
    return std::make_shared<Dataset>(inventory, *job, storage, cache_, task_queue_,
                                     policy ? &policy->settings : nullptr, is_pruned);
  };
  std::shared_ptr<Dataset> dataset = open_dataset({});
  const Settings* evaluated_settings = policy && !traits.writes_output ? &policy->settings : nullptr;
  const std::vector<bool> is_pruned =
      traits.uses_filtered_rows(record->parameters, *job)
          ? std::vector<bool>()
          : find_pruned_files(*dataset, list_pruning_conditions(*job, record->parameters, evaluated_settings));
  if (!is_pruned.empty()) {
    dataset.reset();
    dataset = open_dataset(is_pruned);
  }
  const uint64_t peak_bytes = estimate_file_list_memory(inventory->files);
  const std::lock_guard lock(mutex_);
  if (file_list_) return file_list_->dataset;
  file_list_ = KeptFileList{.inventory = inventory, .dataset = dataset, .peak_bytes = peak_bytes};
  update_retention();
  if (file_list_) file_list_->reservation = cache_.try_reserve(peak_bytes / 2);
  return dataset;
}

void DatasetLoader::update_retention() {
  if (!file_list_ || file_list_->retention != Retention::kAdmitted || file_list_runner_.is_admitted()) return;
  file_list_->retention = Retention::kIdle;
  file_list_->idle_charge = resources_.memory_budget.try_charge_idle_file_list(file_list_->peak_bytes / 2);
  if (!file_list_->idle_charge) file_list_.reset();
}

void DatasetLoader::set_admitted(bool is_admitted) {
  if (!file_list_runner_.exchange_admitted(is_admitted) || is_admitted) return;
  const std::lock_guard lock(mutex_);
  update_retention();
}

uint64_t DatasetLoader::mark_in_use(const Dataset& dataset) {
  const std::lock_guard lock(mutex_);
  if (!file_list_ || file_list_->dataset.get() != &dataset)
    throw_internal("cannot start job {}: it is not admitted", definition_.get_job_id());
  const uint64_t peak_bytes = file_list_->peak_bytes;
  file_list_->retention = Retention::kInUse;
  file_list_->idle_charge.reset();
  file_list_->reservation.reset();
  file_list_->reservation = cache_.try_reserve(peak_bytes / 2 - compute_file_list_state_bytes(peak_bytes));
  return peak_bytes;
}

bool DatasetLoader::is_in_use() const {
  const std::lock_guard lock(mutex_);
  return file_list_ && file_list_->retention == Retention::kInUse;
}

void DatasetLoader::restore_inventory() {
  std::unique_lock lock(mutex_);
  if (!file_list_) return;
  const auto inventory = file_list_->inventory;
  lock.unlock();
  // Encoding takes several times the memory of the stored bytes.
  const auto is_expected = [&](ByteView bytes) { return compute_sha256(bytes) == inventory->digest; };
  if (!has_content(resources_.services.store, "inventories/" + inventory->digest, is_expected))
    resources_.services.inventory_service.store_inventory(*inventory);
}

bool DatasetLoader::try_retain_small_inventory() {
  constexpr uint64_t kMaxPeakBytes = uint64_t{2} << 20;
  std::unique_lock lock(mutex_);
  if (!file_list_ || file_list_->peak_bytes > kMaxPeakBytes) return false;
  const auto inventory = file_list_->inventory;
  lock.unlock();
  return resources_.services.inventory_service.try_retain_small_inventory(*inventory);
}

std::shared_ptr<Dataset> DatasetLoader::find_shared_dataset() const {
  const std::lock_guard lock(mutex_);
  return file_list_ ? file_list_->dataset : nullptr;
}

std::string DatasetLoader::describe_rows(const RangeSet& rows) const {
  return describe_dataset_rows(find_shared_dataset().get(), rows);
}

}  // namespace exactsplit
