#include "worker/membership/worker_directory.h"

#include <algorithm>
#include <array>
#include <random>
#include <thread>

#include "store/connection_queue.h"
#include "worker/membership/pool_liveness.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr milliseconds kMinIdleListingInterval{4000};
// A pool of any size lists about once a second in total.
constexpr milliseconds kIdleListingIntervalPerWorker{1000};
constexpr milliseconds kOverdueWriteCheckInterval{250};
constexpr int kPutLatencyGrowth = 4;
constexpr milliseconds kMaxShortPutLatency{250};
constexpr seconds kTerminationRetention{30};
// After a restart of the whole cluster every worker sees the same obsolete leases, so each removes a random sample.
constexpr size_t kMaxRemovalsPerListing = 4;
// An idle worker lists only a sample of a large pool, because 1,000 complete listings at start-up overload the store
// (journal/one-machine-scale.md).
constexpr size_t kWorkersPerSampledLease = 16;
constexpr size_t kMinSampleSize = 6;
constexpr seconds kFailedProbeRetention{10};

// Returns the first hexadecimal digit of the incarnation.
size_t get_sample_index(const WorkerIdentity& worker) { return worker.incarnation >> 60; }

// Returns nothing unless the sample of `worker` in `leases` is large. The first worker of each sample has a low rank,
// so that one exists whichever workers have listed only their samples.
std::optional<size_t> compute_sample_rank(const std::vector<Lease>& leases, const WorkerIdentity& worker) {
  constexpr size_t kMaxFirstRank = 3;
  size_t sample_size = 0;
  size_t position = 0;
  for (const Lease& lease : leases) {
    if (get_sample_index(lease.identity) != get_sample_index(worker)) continue;
    ++sample_size;
    if (lease.identity.incarnation < worker.incarnation) ++position;
  }
  if (sample_size < kMinSampleSize) return std::nullopt;
  const size_t rank = position * kWorkersPerSampledLease + get_sample_index(worker);
  return position == 0 ? std::min(rank, kMaxFirstRank) : rank;
}

}  // namespace

WorkerDirectory::WorkerDirectory(Store& store, const std::string& pool_id, WorkerIdentity identity,
                                 milliseconds idle_delay)
    : store_(store),
      key_prefix_(get_lease_key_prefix(pool_id)),
      identity_(std::move(identity)),
      idle_delay_(idle_delay),
      renewal_task_("renew the lease", [this] { return renew_lease(); }),
      maintenance_task_("list and remove leases", [this] { return maintain_leases(); }) {}

WorkerDirectory::~WorkerDirectory() { release_lease(); }

void WorkerDirectory::acquire_lease() {
  const milliseconds renewal_delay = renew_lease();
  holds_lease_ = true;
  renewal_task_.start(renewal_delay);
  const milliseconds listing_delay = draw_delay(kMinIdleListingInterval / 16, kMinIdleListingInterval / 4);
  next_idle_listing_time_ = Clock::now() + listing_delay;
  maintenance_task_.start(listing_delay);
}

void WorkerDirectory::release_lease() {
  holds_lease_ = false;
  renewal_task_.stop();
  maintenance_task_.stop();
  try {
    for (const std::string& key : std::exchange(own_keys_, {})) store_.remove(key);
  } catch (const Error& error) {
    log_warning({}, "cannot remove the lease, which will expire: {}", error.what());
  }
}

std::shared_ptr<const void> WorkerDirectory::register_pending_write(milliseconds timeout) {
  auto deadline = std::make_shared<const Clock::time_point>(Clock::now() + timeout);
  const std::scoped_lock lock(mutex_);
  write_deadlines_.push_back(deadline);
  return deadline;
}

bool WorkerDirectory::has_overdue_write() {
  const std::scoped_lock lock(mutex_);
  std::erase_if(write_deadlines_, [](const auto& deadline) { return deadline.expired(); });
  return std::ranges::any_of(write_deadlines_, [](const auto& weak_deadline) {
    const auto deadline = weak_deadline.lock();
    return deadline && *deadline <= Clock::now();
  });
}

void WorkerDirectory::run_self_check() {
  constexpr size_t kThreadsPerProposal = 4;
  store_.check_readable();
  store_.check_failed_calls();
  std::ignore = store_.probe_prefix(key_prefix_ + format_incarnation(identity_.incarnation));
  std::mutex exit_mutex;
  std::array<std::jthread, kThreadsPerProposal> threads;
  const std::scoped_lock lock(exit_mutex);
  for (std::jthread& thread : threads) thread = std::jthread([&] { const std::scoped_lock exit_lock(exit_mutex); });
  needs_self_check_ = false;
}

milliseconds WorkerDirectory::renew_lease() {
  if (has_overdue_write()) return kOverdueWriteCheckInterval;
  const ConnectionPriorityScope priority_scope;
  // An idle lease is replaced first, because it expires only after minutes.
  if (needs_self_check_ && !has_idle_key_) run_self_check();
  const Lease busy_lease{
      identity_, std::max(compute_renewal_interval(worker_count_, put_latency_), seconds(store_.get_backoff_factor()))};
  const Lease idle_lease{identity_, compute_idle_renewal_interval(worker_count_)};
  const Lease& lease = is_idle() && idle_lease.renewal_interval > busy_lease.renewal_interval ? idle_lease : busy_lease;
  const std::string key = key_prefix_ + encode_lease_name(lease);
  own_keys_.insert(key);
  if (lease != busy_lease) has_idle_key_ = true;
  const Clock::time_point start_time = Clock::now();
  // A worker that was idle must notice a store outage as early as a busy one.
  if (const std::scoped_lock lock(mutex_); renewal_deadline_)
    renewal_deadline_ = std::min(*renewal_deadline_, start_time + lease.renewal_interval);
  store_.overwrite(key, "");
  // A long lease delays takeovers, so the estimate rises gradually: one slow put may be a stall that has ended.
  const auto latency = std::chrono::duration_cast<milliseconds>(Clock::now() - start_time);
  put_latency_ =
      last_key_.empty() ? latency : std::min(latency, kPutLatencyGrowth * put_latency_ + kMaxShortPutLatency);
  record_renewal(lease, busy_lease);
  // A listing is not atomic, so the key of an earlier interval stays until the second renewal of its successor.
  if (std::exchange(last_key_, key) == key) {
    has_idle_key_ = lease != busy_lease;
    for (const std::string& own_key : own_keys_) {
      if (own_key != key) store_.remove(own_key);
    }
    own_keys_ = {key};
  }
  const milliseconds interval = lease.renewal_interval;
  return draw_delay(interval * 3 / 4, interval);
}

// A late renewal may mean a store outage, in which no worker could renew. The delay is not counted against the other
// leases until they have had one expiry period to renew.
void WorkerDirectory::record_renewal(const Lease& lease, const Lease& busy_lease) {
  const std::scoped_lock lock(mutex_);
  const Clock::time_point now = Clock::now();
  if (now >= outage_allowance_end_) outage_duration_ = {};
  if (renewal_deadline_ && now > *renewal_deadline_ + lease.renewal_interval) {
    outage_duration_ += now - *renewal_deadline_;
    outage_allowance_end_ = now + lease.get_expiry_age();
  }
  renewal_deadline_ = now + lease.renewal_interval;
  lease_expiry_time_ = *renewal_deadline_ + busy_lease.get_expiry_age() - busy_lease.renewal_interval;
}

bool WorkerDirectory::has_fresh_lease() const {
  const std::scoped_lock lock(mutex_);
  return Clock::now() < lease_expiry_time_;
}

bool WorkerDirectory::is_renewal_overdue() const {
  const std::scoped_lock lock(mutex_);
  return renewal_deadline_ && Clock::now() > *renewal_deadline_;
}

void WorkerDirectory::mark_busy() {
  const Clock::time_point now = Clock::now();
  if (idle_time_.exchange(now + idle_delay_) <= now) renewal_task_.wake();
}

bool WorkerDirectory::is_idle() const { return Clock::now() >= idle_time_.load(); }

// The workers of each large sample form a ring, because they know only each other. All others form one further ring.
std::vector<WorkerIdentity> WorkerDirectory::list_successors() const {
  if (!Lease{identity_, compute_idle_renewal_interval(worker_count_)}.is_idle(worker_count_)) return {};
  const std::scoped_lock lock(mutex_);
  std::array<size_t, kWorkersPerSampledLease> sample_sizes{};
  for (const Lease& lease : ring_leases_) ++sample_sizes[get_sample_index(lease.identity)];
  const auto get_ring_index = [&](const WorkerIdentity& worker) {
    return sample_sizes[get_sample_index(worker)] >= kMinSampleSize ? get_sample_index(worker) : sample_sizes.size();
  };
  std::vector<WorkerIdentity> workers;
  for (const auto& [worker, interval] : ring_leases_) {
    if (worker != identity_ && get_ring_index(worker) == get_ring_index(identity_)) workers.push_back(worker);
  }
  std::ranges::sort(workers, {}, [this](const auto& worker) { return worker.incarnation - identity_.incarnation; });
  return workers;
}

bool WorkerDirectory::has_stale_lease() const {
  if (!has_idle_key_ || is_idle()) return false;
  const Lease busy_lease{identity_, compute_renewal_interval(worker_count_, {})};
  const std::scoped_lock lock(mutex_);
  return renewal_deadline_ && Clock::now() > *renewal_deadline_ + busy_lease.get_expiry_age();
}

void WorkerDirectory::record_failed_probe() {
  failed_probe_time_ = Clock::now();
  mark_busy();
}

bool WorkerDirectory::has_recent_failed_probe() const {
  return Clock::now() - kFailedProbeRetention < failed_probe_time_.load();
}

void WorkerDirectory::remove_idle_lease(const WorkerIdentity& identity) {
  for (const StoreEntry& entry : store_.list(key_prefix_ + format_incarnation(identity.incarnation))) {
    const std::optional<Lease> lease = decode_lease_name(std::string_view(entry.key).substr(key_prefix_.size()));
    if (lease && lease->is_idle(worker_count_)) store_.remove(entry.key);
  }
  if (!estimate_pool_size()) list_workers({});
}

milliseconds WorkerDirectory::get_outage_allowance() const {
  const std::scoped_lock lock(mutex_);
  // A listing can show a late renewal before record_renewal has counted it.
  const Clock::time_point now = Clock::now();
  const Clock::duration overdue = std::max(Clock::duration(0), now - renewal_deadline_.value_or(now));
  return std::chrono::duration_cast<milliseconds>(outage_duration_ + overdue);
}

std::vector<WorkerIdentity> WorkerDirectory::list_workers(milliseconds max_age) {
  const Clock::time_point call_time = Clock::now();
  if (!has_listing(call_time, max_age)) {
    const std::scoped_lock listing_lock(listing_mutex_);
    if (!has_listing(call_time, max_age)) refresh_listing();
  }
  const std::scoped_lock lock(mutex_);
  std::vector<WorkerIdentity> workers;
  if (holds_lease_) workers.push_back(identity_);
  for (const Lease& lease : fresh_leases_) {
    if (lease.identity != identity_) workers.push_back(lease.identity);
  }
  std::ranges::sort(workers, {}, &WorkerIdentity::api_address);
  return workers;
}

std::set<Incarnation> WorkerDirectory::list_overdue_workers() const {
  const std::scoped_lock lock(mutex_);
  std::set<Incarnation> workers = overdue_workers_;
  workers.erase(identity_.incarnation);
  return workers;
}

bool WorkerDirectory::has_listing(Clock::time_point call_time, milliseconds max_age) const {
  const std::scoped_lock lock(mutex_);
  return listing_time_ && std::chrono::ceil<milliseconds>(call_time - *listing_time_) <= max_age;
}

std::vector<Lease> WorkerDirectory::list_fresh_leases(const std::string& name_prefix) {
  const Clock::time_point start_time = Clock::now();
  std::vector<StoreEntry> entries = store_.probe_prefix(key_prefix_ + name_prefix);
  for (StoreEntry& entry : entries) entry.key.erase(0, key_prefix_.size());
  // A slow listing may show the leases as they were when it began.
  const Clock::time_point now = Clock::now();
  const milliseconds allowance = get_outage_allowance() + std::chrono::duration_cast<milliseconds>(now - start_time);
  const std::scoped_lock lock(mutex_);
  for (auto& [incarnation, termination] : terminations_) {
    for (const auto& [name, removal_time] : termination.removal_times)
      termination.has_renewed |= removal_time < start_time && std::ranges::count(entries, name, &StoreEntry::key) != 0;
  }
  LeaseListing listing = lease_classifier_.classify_leases(std::move(entries), name_prefix, now, allowance);
  std::ranges::sample(listing.obsolete_names, std::back_inserter(obsolete_names_), kMaxRemovalsPerListing,
                      std::minstd_rand(std::random_device()()));
  if (name_prefix.empty()) overdue_workers_ = std::move(listing.overdue_workers);
  return std::move(listing.fresh_leases);
}

// Incarnations are random, so the leases that share this worker's first hexadecimal digit are a uniform sample.
bool WorkerDirectory::estimate_pool_size() {
  const std::vector<Lease> sample = list_fresh_leases(format_incarnation(identity_.incarnation).substr(0, 1));
  const std::optional<size_t> rank = compute_sample_rank(sample, identity_);
  if (!rank) return false;
  const std::scoped_lock lock(mutex_);
  worker_count_ = (sample.size() - 1) * kWorkersPerSampledLease + 1;
  rank_ = rank;
  ring_leases_ = sample;
  return true;
}

void WorkerDirectory::refresh_listing() {
  const Clock::time_point start_time = Clock::now();
  std::vector<Lease> leases = list_fresh_leases("");
  const std::scoped_lock lock(mutex_);
  worker_count_ = std::max<size_t>(1, leases.size());
  const size_t address_rank = std::ranges::count_if(
      leases, [this](const Lease& lease) { return lease.identity.api_address < identity_.api_address; });
  rank_ = compute_sample_rank(leases, identity_).value_or(address_rank);
  ring_leases_ = leases;
  if (leases.size() < listed_count_) shrink_times_[listed_count_] = start_time;
  listed_count_ = leases.size();
  fresh_leases_ = std::move(leases);
  listing_time_ = start_time;
  std::erase_if(terminations_,
                [&](const auto& entry) { return start_time - entry.second.time > kTerminationRetention; });
  schedule_removals();
}

std::vector<WorkerIdentity> WorkerDirectory::list_known_peers() const {
  const std::scoped_lock lock(mutex_);
  std::vector<WorkerIdentity> peers;
  for (const Lease& lease : listing_time_ ? fresh_leases_ : ring_leases_) {
    if (lease.identity != identity_) peers.push_back(lease.identity);
  }
  return peers;
}

size_t WorkerDirectory::get_worker_count() const { return worker_count_; }

size_t WorkerDirectory::get_recent_worker_count(std::chrono::duration<double> max_age) const {
  const std::scoped_lock lock(mutex_);
  size_t max_count = fresh_leases_.size();
  for (const auto& [count, time] : shrink_times_) {
    if (Clock::now() - time <= max_age) max_count = std::max(max_count, count);
  }
  return max_count;
}

std::optional<size_t> WorkerDirectory::get_rank() const {
  const std::scoped_lock lock(mutex_);
  return rank_;
}

void WorkerDirectory::remove_lease(const WorkerIdentity& identity) {
  const std::scoped_lock lock(mutex_);
  terminations_.try_emplace(identity.incarnation, Termination{Clock::now()});
  schedule_removals();
}

void WorkerDirectory::schedule_removals() {
  std::erase_if(fresh_leases_, [this](const Lease& lease) {
    const auto termination = terminations_.find(lease.identity.incarnation);
    if (termination == terminations_.end() || termination->second.has_renewed) return false;
    const auto [removal, is_new] =
        termination->second.removal_times.try_emplace(encode_lease_name(lease), Clock::time_point::max());
    if (is_new) obsolete_names_.push_back(removal->first);
    return true;
  });
  if (!obsolete_names_.empty()) maintenance_task_.wake();
}

milliseconds WorkerDirectory::maintain_leases() {
  const auto get_listing_interval = [this] {
    return std::max(kMinIdleListingInterval, kIdleListingIntervalPerWorker * static_cast<int64_t>(worker_count_));
  };
  if (Clock::now() >= next_idle_listing_time_) {
    const Clock::time_point start_time = Clock::now();
    try {
      const milliseconds max_age = get_listing_interval() / 2 * store_.get_backoff_factor();
      if (!has_listing(start_time, max_age) && !estimate_pool_size()) list_workers(max_age);
    } catch (const Error&) {
      // An overloaded store fails slowly, and prompt retries would keep it overloaded.
      const auto duration = std::chrono::ceil<milliseconds>(Clock::now() - start_time);
      next_idle_listing_time_ = Clock::now() + draw_delay(duration / 4, 4 * duration);
      throw;
    }
    next_idle_listing_time_ = Clock::now() + draw_delay(get_listing_interval() / 2, get_listing_interval() * 3 / 2);
  }
  std::unique_lock lock(mutex_);
  const std::vector<std::string> names = std::exchange(obsolete_names_, {});
  lock.unlock();
  for (const std::string& name : names) {
    store_.remove(key_prefix_ + name);
    const std::scoped_lock removal_lock(mutex_);
    for (auto& [incarnation, termination] : terminations_) {
      if (termination.removal_times.contains(name)) termination.removal_times[name] = Clock::now();
    }
  }
  return std::chrono::ceil<milliseconds>(next_idle_listing_time_ - Clock::now());
}

}  // namespace exactsplit
