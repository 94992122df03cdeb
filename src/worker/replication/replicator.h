#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "input/inventory/inventory.h"
#include "worker/inventory/inspection_transport.h"

namespace exactsplit {

class InventoryService;
struct PinnedVersion;
struct ReplicationState;

// Leads replications, each on a thread of its own. The workers' files are their only lasting state, so any worker can
// continue one. Thread-safe.
class Replicator {
 public:
  // Builds and stores the inventory of a job document.
  using InventoryBuilder = std::function<std::shared_ptr<const Inventory>(const nlohmann::json&, FileListMemory&)>;

  // `inventory_service` must outlive the object, whose destructor stops the replications.
  Replicator(InspectionPool pool, InventoryService& inventory_service, InventoryBuilder build_inventory,
             FileListMemoryFactory create_memory, uint64_t max_request_bytes, uint32_t reduction_radix);
  ~Replicator();

  // Starts the replication unless it runs, waits up to `wait_time` for its end, and returns the Replication of
  // docs/openapi.yaml. Its result or error reaches only a `request_id` that has seen it running. It stops after a
  // minute without a call.
  nlohmann::json poll_replication(const nlohmann::json& job_document, uint32_t copy_count,
                                  const std::string& request_id, std::chrono::milliseconds wait_time);

 private:
  struct Replication;

  std::shared_ptr<Replication> find_or_start_replication(const nlohmann::json& job_document, uint32_t copy_count,
                                                         const std::string& request_id);
  // Returns the inventory that the job cites, or else a new one.
  std::shared_ptr<const Inventory> load_or_build_inventory(const nlohmann::json& job_document, const Job& job);
  // Reserves the list of `inventory` in `memory`. Throws unless this worker can also hash and send files beside it.
  void reserve_file_list(const Inventory& inventory, FileListMemory& memory) const;
  // Returns once each of `files` has `copy_count` intact copies, and its content digest as its version.
  void copy_files(std::vector<PinnedVersion>& files, uint32_t copy_count, ReplicationState& state) const;
  // Returns the summary of the inventory.
  nlohmann::json run_replication(const nlohmann::json& job_document, uint32_t copy_count, Replication& replication);

  const InspectionPool pool_;
  InventoryService& inventory_service_;
  const InventoryBuilder build_inventory_;
  const FileListMemoryFactory create_memory_;
  const uint64_t max_request_bytes_;
  const uint32_t reduction_radix_;
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Replication>> replications_;  // By a digest of the job and the copy count.
};

}  // namespace exactsplit
