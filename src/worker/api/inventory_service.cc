#include "worker/api/inventory_service.h"

#include <algorithm>

#include "common/canonical_json.h"
#include "input/inventory/inventory_agreement.h"
#include "input/io/file_uri.h"
#include "model/job.h"
#include "store/content_object.h"
#include "worker/api/file_inspector.h"
#include "worker/api/inventory_activity.h"
#include "worker/job_store/job_store.h"
#include "worker/not_found_error.h"
#include "worker/relay/object_relay.h"

namespace exactsplit {
namespace {

std::string get_inventory_key(const std::string& digest) {
  if (!is_digest(digest)) {
    throw_refused("invalid inventory digest {}: expected 64 lower-case hexadecimal digits", quote_text(digest));
  }
  return "inventories/" + digest;
}

[[noreturn]] void throw_not_found(const std::string& digest) {
  throw NotFoundError(
      fmt::format("cannot find inventory={} in the store; create it with `exactsplit inventory`", digest));
}

void check_absolute_paths(const JobInput& input) {
  for (size_t index = 0; index < input.paths.size(); ++index) {
    if (const std::string& path = input.paths[index]; !is_uri(path) && !path.starts_with('/')) {
      throw_refused("invalid job at $.input.paths[{}]: expected an absolute path or a URI, found {}", index,
                    quote_text(path));
    }
  }
}

}  // namespace

InventoryService::InventoryService(Store& store, JobStore& job_store, ObjectRelay& object_relay,
                                   const FileInspector& file_inspector, uint64_t cache_bytes)
    : store_(store),
      job_store_(job_store),
      object_relay_(object_relay),
      file_inspector_(file_inspector),
      inventories_(cache_bytes) {}

void InventoryService::validate_input(const Job& job) {
  check_absolute_paths(job.input);
  if (job.input.inventory) {
    // The caches outlive a restore of the store.
    if (!get_content_object_size(store_, get_inventory_key(*job.input.inventory)))
      throw_not_found(*job.input.inventory);
    const auto inventory = load_inventory(*job.input.inventory, std::nullopt);
    check_inventory_agreement(*inventory, job.input);
  } else if (std::ranges::any_of(job.input.paths, is_local_uri)) {
    throw_refused(
        "invalid job at $.input.inventory: it is required for local:// paths, because a worker that is down hides its "
        "files; set it to the digest that `exactsplit inventory` prints");
  }
}

std::string InventoryService::pin_inventory(const JobRecord& record, const Job& job, TaskRunner& task_runner,
                                            bool is_new_job) {
  if (job.input.inventory) return *job.input.inventory;  // The record pins it, and the submission validated it.
  const std::string key = get_pin_key(record);
  if (std::optional<Bytes> digest = is_new_job ? std::nullopt : store_.get(key)) return *digest;
  const auto inventory = create_job_inventory(record, task_runner);
  // A job that loses its pin and its plans starts again.
  if (store_.put_without_barrier(key, inventory->digest)) return inventory->digest;
  if (std::optional<Bytes> digest = store_.get_without_barrier(key)) return *digest;
  throw_unavailable("cannot read key={}, which the store reports as present", key);
}

std::shared_ptr<const Inventory> InventoryService::create_job_inventory(const JobRecord& record,
                                                                        TaskRunner& task_runner) {
  const auto activity = std::make_shared<InventoryActivity>(task_runner);
  {
    const std::scoped_lock lock(activity_mutex_);
    std::erase_if(activities_by_job_, [](const auto& entry) { return entry.second.expired(); });
    activities_by_job_[record.id] = activity;
  }
  return create_inventory(job_store_.complete_job_document(record), *activity);
}

uint64_t InventoryService::get_activity_count(const std::string& job_id) {
  const std::scoped_lock lock(activity_mutex_);
  const auto entry = activities_by_job_.find(job_id);
  const auto activity = entry == activities_by_job_.end() ? nullptr : entry->second.lock();
  return activity ? activity->get_activity_count() : 0;
}

void InventoryService::restore_inventory(const JobRecord& record, const std::string& digest, TaskRunner& task_runner) {
  if (get_content_object_size(store_, get_inventory_key(digest))) return;
  if (const auto cached = inventories_.find(digest)) return store_inventory(*cached);
  if (create_job_inventory(record, task_runner)->digest == digest) return;
  throw_refused("cannot resume the job: the store lacks its inventory={}, and its input has changed; submit it again",
                digest);
}

void InventoryService::store_inventory(const Inventory& inventory) {
  put_inventory(inventory, encode_inventory(inventory));
}

void InventoryService::put_inventory(const Inventory& inventory, ByteView bytes) {
  // Release 0.4 refuses a job whose inventory has a later format, but waits if the object has a later version.
  constexpr uint32_t kLatestReaderVersionOfRelease04 = 3;
  put_content_object(store_, get_inventory_key(inventory.digest), bytes,
                     inventory.reader_version > kLatestReaderVersionOfRelease04 ? 2 : 1);
}

std::shared_ptr<const Inventory> InventoryService::create_inventory(const nlohmann::json& job_document,
                                                                    TaskRunner& task_runner) {
  const JobInput input = parse_job(job_document).input;
  check_absolute_paths(input);
  if (!input.expected_row_count && std::ranges::any_of(input.paths, is_local_uri)) {
    throw_refused(
        "invalid job at $.input.expected_row_count: it is required for local:// paths, because a worker that is down "
        "hides its files");
  }
  const auto inventory = std::make_shared<const Inventory>(file_inspector_.build_inventory(job_document, task_runner));
  const Bytes bytes = encode_inventory(*inventory);
  put_inventory(*inventory, bytes);
  object_relay_.cache_object(get_inventory_key(inventory->digest), bytes);
  return inventories_.insert(inventory->digest, inventory, bytes.size());
}

std::shared_ptr<const Inventory> InventoryService::load_inventory(const std::string& digest,
                                                                  const std::optional<WorkerIdentity>& upstream) {
  if (auto inventory = inventories_.find(digest)) return inventory;
  std::shared_ptr<const Inventory> inventory;
  object_relay_.decode_object(get_inventory_key(digest), upstream, [&](const Bytes& bytes) {
    const auto decoded = std::make_shared<const Inventory>(decode_inventory(bytes));
    if (decoded->digest != digest) throw_internal("its content has digest={}", decoded->digest);
    inventory = inventories_.insert(digest, decoded, bytes.size());
  });
  if (!inventory) throw_not_found(digest);
  return inventory;
}

}  // namespace exactsplit
