#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "common/task_runner.h"
#include "common/worker_identity.h"
#include "input/inventory/file_list_memory.h"
#include "input/inventory/inventory.h"
#include "input/tables/table_commit.h"
#include "worker/runtime/lru_cache.h"

namespace exactsplit {

class FileInspector;
class JobStore;
class ObjectRelay;
class Store;
struct Job;
struct JobRecord;
struct PathView;

// Builds, stores and loads inventories. Thread-safe. Methods block on files, peers and the store. They throw kRefused
// for invalid input, and kUnavailable if a retry may succeed. They reserve an inventory in `memory` before they build
// or decode it, so keep that while you hold the result.
class InventoryService {
 public:
  // The referenced objects must outlive the service. `cache_bytes` bounds the decoded inventories.
  InventoryService(Store& store, JobStore& job_store, ObjectRelay& object_relay, const FileInspector& file_inspector,
                   uint64_t cache_bytes);

  // Checks job.input without reading a file: its paths are absolute, and input.inventory fits them and is given if a
  // path is local://.
  void validate_input(const Job& job, FileListMemory& memory);
  [[nodiscard]] const FileInspector& get_file_inspector() const { return file_inspector_; }

  // Lists the plain paths of `input` on this worker, and returns a ListingToken. Stores a listing that this names.
  std::string create_listing(const JobInput& input, FileListMemory& memory);
  // Makes a client's encoded listing durable, and returns its digest.
  std::string store_listing(ByteView encoded_listing);
  // Throws kRefused unless `token` holds or names a listing of `input`.
  void validate_listing(const std::string& token, const JobInput& input, FileListMemory& memory);

  // Returns the job's pinned inventory, which is durable: input.inventory, or else the first inventory that any
  // worker has built from record.listing and the job's URIs. `check_digest` may throw to keep a new inventory from
  // being pinned.
  std::shared_ptr<const Inventory> pin_inventory(const JobRecord& record, const Job& job, TaskRunner& task_runner,
                                                 FileListMemory& memory, bool is_new_job = false,
                                                 const std::function<void(const std::string&)>& check_digest = {});

  // Builds the job's pinned inventory again if the store lacks it, as a backup that is no snapshot may. Throws kRefused
  // if the input no longer gives `digest`.
  void restore_inventory(const JobRecord& record, const std::string& digest, TaskRunner& task_runner,
                         FileListMemory& memory);

  // Returns whether the store has the inventory.
  bool has_inventory(const std::string& digest);

  // Makes `inventory` durable, and repairs its objects if they are corrupt.
  void store_inventory(const Inventory& inventory);

  // Builds and stores an inventory of input.paths, ignoring input.inventory. See FileInspector::build_inventory.
  std::shared_ptr<const Inventory> create_inventory(const nlohmann::json& job_document, TaskRunner& task_runner,
                                                    FileListMemory& memory, const PathView* view = nullptr,
                                                    const std::optional<TableCommit>& s3_commit = {});
  // The same with this worker as the viewer of the plain paths.
  std::shared_ptr<const Inventory> create_viewed_inventory(const nlohmann::json& job_document, TaskRunner& task_runner,
                                                           FileListMemory& memory);

  // Returns a stored inventory, relayed from `upstream` if it is given. Throws kRefused if the store lacks it.
  std::shared_ptr<const Inventory> load_inventory(const std::string& digest,
                                                  const std::optional<WorkerIdentity>& upstream,
                                                  FileListMemory& memory);

  // Calls try_retain_small_content.
  bool try_retain_small_inventory(const Inventory& inventory);

 private:
  PathView load_view(const std::string& token, FileListMemory& memory);
  std::shared_ptr<const Inventory> create_job_inventory(const JobRecord& record, TaskRunner& task_runner,
                                                        FileListMemory& memory);
  void cache_inventory(const std::shared_ptr<const Inventory>& inventory, uint64_t encoded_bytes);
  // Returns its encoding.
  Bytes put_inventory(const Inventory& inventory);

  Store& store_;
  JobStore& job_store_;
  ObjectRelay& object_relay_;
  const FileInspector& file_inspector_;
  const uint64_t cache_bytes_;
  LruCache<Inventory> inventories_;
};

}  // namespace exactsplit
