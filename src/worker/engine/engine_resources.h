#pragma once

#include "blocks/block_store.h"
#include "cache/cache.h"
#include "input/io/object_chunk_cache.h"
#include "net/peer/transport.h"
#include "worker/admission/job_classifier.h"
#include "worker/admission/memory_budget.h"
#include "worker/admission/resident_memory_monitor.h"
#include "worker/engine/blocked_input_monitor.h"
#include "worker/engine/event_loop.h"
#include "worker/engine/inventory_claims.h"
#include "worker/engine/job_engine.h"
#include "worker/engine/worker_list_cache.h"
#include "worker/exchange/exchange_dispatcher.h"
#include "worker/tasks/speed_recorder.h"
#include "worker/tasks/task_pool.h"

namespace exactsplit {

// What all jobs on one worker share. Members are in dependency order: running tasks use all that precede task_pool.
struct EngineResources {
  EngineOptions options;
  EngineServices services;
  MemoryBudget memory_budget{options.memory_limit, options.thread_count};
  Cache cache{{memory_budget.get_cache_bytes(), options.disk_limit, options.cache_directory}};
  BlockStore block_store{{options.block_owner, options.disk_limit, memory_budget.get_cache_bytes(),
                          options.page_cache_bytes, options.is_temporary},
                         cache};
  ResidentMemoryMonitor resident_memory_monitor{cache, options.memory_limit};
  ObjectChunkCache object_chunk_cache{cache};
  SpeedRecorder speed_recorder{memory_budget.get_thread_count(), [this] { return block_store.measure_read_rate(); }};
  ExchangeDispatcher exchange_dispatcher{
      [this](const WorkerIdentity& peer, Bytes header, Bytes payload, uint64_t flow_id, std::shared_ptr<void> charge) {
        services.transport.send_frame(peer, Channel::kExchange, std::move(header), std::move(payload), flow_id,
                                      std::move(charge));
      }};
  InventoryClaims inventory_claims{options, services};
  EventLoop event_loop;
  WorkerListCache worker_list_cache{services.worker_directory, event_loop, options.failure_timeout};
  ActivityArchive activity_archive{memory_budget.get_thread_count()};
  TaskPool task_pool{memory_budget.get_thread_count(), 3 * options.failure_timeout};
  JobClassifier job_classifier{task_pool, memory_budget, cache, services.transport};
  BlockedInputMonitor blocked_input_monitor{task_pool, memory_budget, cache, options.failure_timeout};
};

}  // namespace exactsplit
