#include "worker/inventory/view_check.h"

#include <algorithm>
#include <chrono>
#include <mutex>
#include <utility>

#include "common/io_task_runner.h"
#include "worker/inventory/inspection_requests.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

constexpr std::chrono::milliseconds kMaxViewAge{1000};

void check_comparison(const ViewComparison& comparison, const WorkerIdentity& worker, const ListingOrigin& origin) {
  if (comparison.conflict.empty()) return;
  throw_refused(
      "cannot pin the input that {} listed: worker={} {}; mount the same files on both or delete the stale copy, and "
      "submit the job again",
      origin.viewer, worker.api_address, comparison.conflict);
}

}  // namespace

bool check_own_view(const InspectionPool& pool, const PathView& view, const PathScope* scope) {
  const ViewComparison comparison = compare_view(view.listing, view.origin.time, /*is_outline=*/false, scope);
  check_comparison(comparison, pool.get_identity(), view.origin);
  return comparison.has_all_files;
}

std::vector<WorkerIdentity> check_peer_views(const InspectionPool& pool, const PathView& view,
                                             const std::vector<std::string>& allowed_prefixes) {
  constexpr size_t kMaxRequestCount = 32;
  std::vector<WorkerIdentity> holders;
  // A listing of the workers that is more recent than the view suffices. The viewer may have another clock.
  const auto view_age = std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now() -
                                                                      view.origin.time.convert_to_time_point());
  std::vector<WorkerIdentity> pending_peers = pool.list_peers(std::clamp(view_age, {}, kMaxViewAge));
  std::mutex mutex;
  // A peer that shares all directories needs no list of their files.
  for (const bool is_outline : {true, false}) {
    if (pending_peers.empty()) break;
    const std::vector<WorkerIdentity> peers = std::exchange(pending_peers, {});
    const auto request = InspectionPool::encode_request(
        CompareViewRequest{encode_path_listing(view.listing, /*includes_files=*/!is_outline), view.origin.time,
                           is_outline, allowed_prefixes});
    IoTaskRunner(kMaxRequestCount, request.http_request.body.size()).run_parallel(peers.size(), [&](size_t index) {
      ViewComparison comparison;
      try {
        comparison = pool.send_request(peers[index], request);
      } catch (const Error& error) {
        if (error.get_cause() == ErrorCause::kForbidden) throw;
        log_warning({}, "cannot compare the input's listing with worker={}: {}", peers[index].api_address,
                    error.what());
      }
      check_comparison(comparison, peers[index], view.origin);
      const std::scoped_lock lock(mutex);
      if (comparison.needs_files) pending_peers.push_back(peers[index]);
      if (comparison.has_all_files) holders.push_back(peers[index]);
    });
  }
  return holders;
}

}  // namespace exactsplit
