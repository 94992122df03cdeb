#include "worker/api/inventory_service.h"

#include <algorithm>

#include "common/canonical_json.h"
#include "input/inventory/inventory_agreement.h"
#include "input/io/file_uri.h"
#include "model/job.h"
#include "store/store.h"
#include "worker/api/file_inspector.h"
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

void check_absolute_paths(const JobInput& input) {
  for (size_t index = 0; index < input.paths.size(); ++index) {
    if (const std::string& path = input.paths[index]; !is_uri(path) && !path.starts_with('/')) {
      throw_refused("invalid job at $.input.paths[{}]: expected an absolute path or a URI, found {}", index,
                    quote_text(path));
    }
  }
}

}  // namespace

InventoryService::InventoryService(Store& store, ObjectRelay& object_relay, const FileInspector& file_inspector,
                                   uint64_t cache_bytes)
    : store_(store), object_relay_(object_relay), file_inspector_(file_inspector), inventories_(cache_bytes) {}

void InventoryService::validate_input(const Job& job) {
  check_absolute_paths(job.input);
  if (job.input.inventory) {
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
  const std::string key = fmt::format("{}{:016x}/inventory", get_job_prefix(record.id), record.checksum);
  if (std::optional<Bytes> digest = is_new_job ? std::nullopt : store_.get(key)) return *digest;
  const auto inventory = create_inventory(record.job_document, task_runner);
  // A job that loses its pin and its plans starts again.
  if (store_.put_without_barrier(key, inventory->digest)) return inventory->digest;
  if (std::optional<Bytes> digest = store_.get_without_barrier(key)) return *digest;
  throw_unavailable("cannot read key={}, which the store reports as present", key);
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
  const std::string key = get_inventory_key(inventory->digest);
  if (auto cached = inventories_.find(inventory->digest); cached && store_.contains(key)) return cached;
  const Bytes bytes = encode_inventory(*inventory);
  store_.put_if_absent(key, bytes);
  object_relay_.cache_object(key, bytes);
  return inventories_.insert(inventory->digest, inventory, bytes.size());
}

std::shared_ptr<const Inventory> InventoryService::load_inventory(const std::string& digest,
                                                                  const std::optional<WorkerIdentity>& upstream) {
  if (auto inventory = inventories_.find(digest)) return inventory;
  const std::string key = get_inventory_key(digest);
  const auto bytes = object_relay_.fetch_object(key, upstream);
  if (!bytes) {
    throw NotFoundError(
        fmt::format("cannot find inventory={} in the store; create it with `exactsplit inventory`", digest));
  }
  const auto inventory = std::make_shared<const Inventory>(decode_inventory(*bytes));
  if (inventory->digest != digest)
    throw_internal("cannot load key={}: its content has digest={}", key, inventory->digest);
  return inventories_.insert(digest, inventory, bytes->size());
}

}  // namespace exactsplit
