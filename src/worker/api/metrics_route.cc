#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include "blocks/block_store.h"
#include "net/peer/transport.h"
#include "worker/api/handler.h"
#include "worker/engine/run_report.h"
#include "worker/job_store/job_store.h"
#include "worker/membership/worker_directory.h"

namespace exactsplit {
namespace {

// The metrics of one scrape. The components keep the values, so nothing is registered in advance.
class MetricSnapshot {
 public:
  void add_counter(const std::string& name, const std::string& help, double value,
                   const prometheus::Labels& labels = {}) {
    prometheus::BuildCounter().Name("exactsplit_" + name).Help(help).Register(registry_).Add(labels).Increment(value);
  }

  void add_gauge(const std::string& name, const std::string& help, double value) {
    prometheus::BuildGauge().Name("exactsplit_" + name).Help(help).Register(registry_).Add({}).Set(value);
  }

  [[nodiscard]] std::string format_text() const { return prometheus::TextSerializer().Serialize(registry_.Collect()); }

 private:
  prometheus::Registry registry_;
};

void add_job_metrics(MetricSnapshot& metrics, const ApiContext& context, const EngineStatistics& engine) {
  metrics.add_counter("accepted_jobs_total", "Jobs that this worker accepted", context.accepted_job_count);
  for (const OutcomeState state :
       {OutcomeState::kSucceeded, OutcomeState::kRefused, OutcomeState::kCancelled, OutcomeState::kFailed}) {
    metrics.add_counter("saved_outcomes_total", "Outcomes that this worker stored",
                        context.services.job_store.get_saved_count(state), {{"state", get_state_name(state)}});
  }
  metrics.add_gauge("active_jobs", "Jobs that this worker plans or runs", engine.active_job_count);
  metrics.add_counter("adopted_plans_total", "Plans adopted: one a job, and one a recovery", engine.adopted_plan_count);
  metrics.add_gauge("workers", "Live workers, estimated in a large pool",
                    context.services.worker_directory.get_worker_count());
}

void add_resource_metrics(MetricSnapshot& metrics, const EngineOptions& options, const EngineStatistics& engine) {
  metrics.add_counter("task_seconds_total", "Time that threads spent in tasks", engine.task_seconds);
  metrics.add_gauge("threads", "The value of --threads", options.thread_count);
  metrics.add_gauge("memory_limit_bytes", "The value of --memory-limit", options.memory_limit);
  metrics.add_gauge("peak_resident_memory_bytes", "Peak resident memory", measure_process().peak_memory_bytes());
  metrics.add_gauge("cache_memory_bytes", "Cached data in memory", engine.cache_memory_bytes);
  metrics.add_gauge("cache_disk_bytes", "Cached data on disk", engine.cache_disk_bytes);
}

void add_block_metrics(MetricSnapshot& metrics, const BlockStoreStatistics& blocks) {
  metrics.add_gauge("blocks", "Blocks of prepared data on disk", blocks.block_count);
  metrics.add_gauge("block_disk_bytes", "The part of cache_disk_bytes that is prepared data", blocks.disk_bytes);
  metrics.add_counter("block_read_bytes_total", "Prepared data read from disk", blocks.read_bytes);
  metrics.add_counter("block_written_bytes_total", "Prepared data written to disk", blocks.written_bytes);
  metrics.add_counter("block_evicted_bytes_total", "Prepared data removed for lack of space", blocks.evicted_bytes);
  metrics.add_counter("block_errors_total", "Failed writes, and unreadable or corrupt blocks", blocks.error_count);
}

void add_transport_metrics(MetricSnapshot& metrics, const TransportStatistics& transport) {
  metrics.add_counter("sent_bytes_total", "Bytes sent to peers", transport.sent_bytes);
  metrics.add_counter("received_bytes_total", "Bytes received from peers", transport.received_bytes);
  metrics.add_counter("sent_frames_total", "Frames sent to peers", transport.sent_frame_count);
  metrics.add_counter("received_frames_total", "Frames received from peers", transport.received_frame_count);
  metrics.add_gauge("peer_connections", "Open peer connections", transport.open_connection_count);
  metrics.add_gauge("peak_peer_connections", "Peak of open peer connections", transport.peak_connection_count);
}

HttpResponse get_metrics(ApiContext& context, const HttpRequest& /*request*/) {
  const EngineStatistics engine = context.engine.get_statistics();
  MetricSnapshot metrics;
  add_job_metrics(metrics, context, engine);
  add_resource_metrics(metrics, context.options, engine);
  add_block_metrics(metrics, context.engine.get_block_store().get_statistics());
  add_transport_metrics(metrics, context.services.transport.get_statistics());
  return {.body = metrics.format_text(), .content_type = "text/plain; version=0.0.4"};
}

}  // namespace

void add_metrics_route(HttpServer& server, ApiContext& context) {
  server.add_route({"GET", "/metrics", bind_handler(context, get_metrics)});
}

}  // namespace exactsplit
