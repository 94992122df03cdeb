#include "protocol/membership/plan_builder.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <limits>
#include <ranges>

#include "protocol/membership/churn_record.h"
#include "protocol/membership/member_assessment.h"
#include "protocol/placement/holder_selection.h"
#include "protocol/placement/host_capacity.h"
#include "protocol/placement/row_group_rows.h"
#include "protocol/placement/stripe_alignment.h"

namespace exactsplit {
namespace {

constexpr uint64_t kMinRowsPerWorker = 65'536;
constexpr uint64_t kMinCellsPerWorker = 4'000'000;
constexpr uint32_t kMaxBackoffExponent = 16;
// The stall timeout is 240 times the cost of an epoch, and the job should run for longer than that between two stalls.
constexpr uint32_t kStallBackoffExponent = 10;
constexpr size_t kMaxListedReasonCount = 8;
constexpr int kMinKeptEvictionCount = 64;
// A bound between two members' rows moves to a stripe if that changes their rows by at most this part.
constexpr double kMaxShiftFraction = 0.05;
// A plan lists each shard, so that it begins at a stripe, unless there are more.
constexpr uint64_t kMaxListedShardCount = 32'768;

using Candidates = std::vector<const PlanCandidate*>;

// Workers that share a stripe each report all of its rows.
bool are_block_rows_disjoint(std::span<const PlanCandidate> candidates) {
  RangeSet all_rows;
  uint64_t row_count = 0;
  for (const PlanCandidate& candidate : candidates) {
    const RangeSet rows = decode_range_set(candidate.reply.blocks().rows());
    all_rows.insert(rows);
    row_count += rows.size();
  }
  return row_count <= all_rows.size() / 4 * 5;
}

// The rows of the worker's latest job are exact, but they do not outlast a restart.
RangeSet find_cached_rows(const wire::PollReply& reply, bool uses_block_rows) {
  RangeSet latest_rows = decode_range_set(reply.cached_rows());
  RangeSet block_rows = uses_block_rows ? decode_range_set(reply.blocks().rows()) : RangeSet();
  return 2 * latest_rows.compute_intersection(block_rows).size() >= block_rows.size() ? latest_rows : block_rows;
}

uint64_t get_shard_rows(const PlanCandidate& candidate) {
  const uint64_t shard_rows = candidate.reply.capacity().shard_rows();
  return shard_rows != 0 ? shard_rows : UINT64_MAX;
}

wire::Plan create_first_plan(const PlanRequest& request) {
  wire::Plan plan;
  plan.set_job_id(request.job_id);
  *plan.mutable_job() = request.job;
  plan.set_initial_worker_count(request.candidates.size());
  wire::Capacity& minimum = *plan.mutable_initial_capacity() = request.candidates.front().reply.capacity();
  for (const PlanCandidate& candidate : request.candidates) {
    const wire::Capacity& capacity = candidate.reply.capacity();
    minimum.set_thread_count(std::min(minimum.thread_count(), capacity.thread_count()));
    minimum.set_shard_rows(std::min(minimum.shard_rows(), capacity.shard_rows()));
    minimum.set_cache_bytes(std::min(minimum.cache_bytes(), capacity.cache_bytes()));
    minimum.set_credit_bytes(std::min(minimum.credit_bytes(), capacity.credit_bytes()));
  }
  // One worker freezes one shard in a single round, for which further members would have to send all their values.
  const uint64_t row_count = request.job.row_count();
  if (request.candidates.size() == 1 && !request.job.cites_manifest() && row_count > kMinRowsPerWorker &&
      row_count <= minimum.shard_rows()) {
    plan.mutable_job()->set_requested_worker_count(1);
  }
  return plan;
}

wire::Plan create_suspended_plan(const Plan& previous, const WorkerIdentity& proposer) {
  const RowRange all_rows{0, previous.get_content().job().row_count()};
  wire::Plan plan = previous.get_content();
  plan.set_epoch(plan.epoch() + 1);
  plan.set_is_suspended(true);
  plan.clear_failed_link_ends();
  plan.clear_churn();
  plan.clear_slots();
  clear_row_groups(plan);
  wire::Member& member = *plan.add_slots() = encode_identity(proposer);
  member.set_weight(1);
  *member.add_rows() = encode_range(all_rows);
  return plan;
}

wire::Eviction& find_or_add_eviction(wire::Plan& plan, const WorkerIdentity& worker) {
  const auto known = std::ranges::find(*plan.mutable_evictions(), worker.api_address, &wire::Eviction::api_address);
  wire::Eviction& eviction = known != plan.mutable_evictions()->end() ? *known : *plan.add_evictions();
  eviction.set_api_address(worker.api_address);
  eviction.set_incarnation(worker.incarnation);
  return eviction;
}

// Keeps plans from growing with the number of machines that have come and gone.
void remove_old_evictions(wire::Plan& plan) {
  auto& evictions = *plan.mutable_evictions();
  int excess_count = evictions.size() - kMinKeptEvictionCount - 2 * plan.slots_size();
  const auto is_old = [&](const wire::Eviction& eviction) { return !eviction.is_straggler() && excess_count-- > 0; };
  evictions.erase(std::remove_if(evictions.begin(), evictions.end(), is_old), evictions.end());
}

// Builds a plan for one choice of members.
class PlanBuilder {
 public:
  PlanBuilder(const PlanRequest& request, const MemberAssessment& assessment, const HostCapacity& hosts,
              Candidates members)
      : request_(request),
        assessment_(assessment),
        hosts_(hosts),
        previous_(request.previous.get()),
        radix_(hosts.choose_radix(members, request.radix)),
        grid_(arrange_grid(request, std::move(members), radix_)),
        has_fast_member_(std::ranges::any_of(grid_.slots, [&assessment](const PlanCandidate* member) {
          return member != nullptr && !assessment.slow_members.contains(member->identity.incarnation);
        })) {}

  PlanProposal build_proposal() {
    for (const PlanCandidate* member : grid_.slots) {
      if (member != nullptr && !is_slow(*member))
        fast_readable_rows_.insert(decode_range_set(member->reply.readable_rows()));
    }
    std::vector<RowHolder> holders;
    for (Slot slot = 0; slot < grid_.slots.size(); ++slot) {
      if (grid_.slots[slot] != nullptr) holders.push_back(create_holder(slot));
    }
    RangeSet unreachable_rows =
        grid_.width > 1 && !is_quarantined() ? assign_grid_rows(holders) : assign_member_rows(holders);
    if (!unreachable_rows.empty()) return {.unreachable_rows = std::move(unreachable_rows)};

    const Plan* predecessor = previous_ != nullptr ? previous_ : request_.requeued_plan.get();
    plan_ = predecessor != nullptr ? predecessor->get_content() : create_first_plan(request_);
    plan_.set_epoch(plan_.epoch() + 1);
    plan_.mutable_failed_link_ends()->Assign(assessment_.failed_link_ends.begin(), assessment_.failed_link_ends.end());
    write_placement(holders);
    write_memory_limits();
    plan_.clear_is_suspended();
    plan_.clear_is_requeued();
    plan_.set_has_crashed_reader(request_.has_crashed_reader);
    if (predecessor != nullptr && predecessor->is_suspended()) reasons_.emplace_back("the suspended job resumes");
    if (previous_ != nullptr) record_departures();
    std::ranges::copy(assessment_.failures, std::back_inserter(reasons_));
    if (joined_count_ > 0) reasons_.push_back(fmt::format("{} joined", joined_count_));
    if (has_moved_rows_ && reasons_.empty()) reasons_.emplace_back("the members' readable rows changed");
    if (reasons_.size() > kMaxListedReasonCount + 1) {
      reasons_[kMaxListedReasonCount] = fmt::format("and {} more", reasons_.size() - kMaxListedReasonCount);
      reasons_.resize(kMaxListedReasonCount + 1);
    }
    plan_.set_reason(fmt::format("{}", fmt::join(reasons_, "; ")));
    return {.plan = std::make_shared<const Plan>(plan_.SerializeAsString()), .is_needed = !reasons_.empty()};
  }

 private:
  [[nodiscard]] std::optional<Slot> find_previous_slot(const PlanCandidate& member) const {
    return previous_ != nullptr ? previous_->find_slot(member.identity.incarnation) : std::nullopt;
  }

  [[nodiscard]] bool is_slow(const PlanCandidate& member) const {
    return has_fast_member_ && assessment_.slow_members.contains(member.identity.incarnation);
  }

  // Returns whether the grid has kept its shape, and a new member has taken `slot` from one that has left.
  [[nodiscard]] bool has_predecessor(Slot slot) const {
    if (previous_ == nullptr || previous_->is_suspended() ||
        std::ssize(grid_.slots) != previous_->get_content().slots_size())
      return false;
    return previous_->get_member(slot).incarnation() != 0;
  }

  RowHolder create_holder(Slot own_slot) {
    const PlanCandidate& member = *grid_.slots[own_slot];
    RowHolder holder{.weight = std::max<double>(1, member.reply.capacity().thread_count()),
                     .readable_rows = decode_range_set(member.reply.readable_rows()),
                     .cached_rows = find_cached_rows(member.reply, uses_block_rows_)};
    // Even a few rows would cost a slow member a table for each tile.
    if (is_slow(member)) {
      holder.weight = std::numeric_limits<float>::epsilon();
      holder.readable_rows = holder.readable_rows.compute_difference(fast_readable_rows_);
    }
    const std::optional<Slot> slot = find_previous_slot(member);
    if (!slot) {
      ++joined_count_;
      // The other members then keep their shards, and with them the classes, nodes and bins of their rows.
      if (has_predecessor(own_slot) && !request_.has_crashed_reader) holder.rows = previous_->list_rows(own_slot);
      return holder;
    }
    holder.rows = previous_->list_rows(*slot);
    if (is_slow(member) != previous_->get_member(*slot).is_slow()) {
      has_new_weights_ = true;
      reasons_.push_back(
          fmt::format("{} {}", member.identity.api_address, is_slow(member) ? "is slow" : "has recovered"));
    }
    return holder;
  }

  // Rows that may have crashed their reader go to one survivor, so that they cannot crash all of them.
  [[nodiscard]] bool is_quarantined() const { return previous_ != nullptr && request_.has_crashed_reader; }

  [[nodiscard]] std::span<const uint64_t> get_stripe_bounds() const {
    return request_.stripe_bounds ? std::span(*request_.stripe_bounds) : std::span<const uint64_t>();
  }

  RangeSet assign_member_rows(std::vector<RowHolder>& holders) const {
    const uint64_t row_count = request_.job.row_count();
    const std::vector<RowHolder> previous_holders = holders;
    RangeSet unreachable_rows =
        previous_ == nullptr
            ? assign_first_rows(row_count, holders)
            : assign_rows(row_count, holders,
                          {.may_move_rows = !is_quarantined() && (joined_count_ > 0 || has_new_weights_),
                           .may_spread_rows = !is_quarantined()});
    if (!unreachable_rows.empty() || is_quarantined() ||
        std::ranges::equal(holders, previous_holders, {}, &RowHolder::rows, &RowHolder::rows)) {
      return unreachable_rows;
    }
    const double share = static_cast<double>(row_count) / static_cast<double>(holders.size());
    snap_to_stripes(holders, get_stripe_bounds(), static_cast<uint64_t>(kMaxShiftFraction * share));
    cut_shards(holders);
    return {};
  }

  RangeSet assign_grid_rows(std::vector<RowHolder>& holders) const {
    RowHoldersBySlot holders_by_slot;
    bool has_change =
        !grid_.keeps_slots || has_new_weights_ || joined_count_ > 0 || holders.size() != previous_->get_member_count();
    auto holder = holders.begin();
    for (Slot slot = 0; slot < grid_.slots.size(); ++slot) {
      if (grid_.slots[slot] == nullptr) continue;
      holders_by_slot[slot] = &*holder;
      for (const RowRange range : holder->rows) {
        has_change |= !RangeSet(range).compute_difference(holder->readable_rows).empty();
      }
      ++holder;
    }
    if (!has_change || (grid_.keeps_slots && assign_whole_shards(*previous_, holders_by_slot))) return {};
    RangeSet unreachable_rows =
        assign_row_groups(request_.job.row_count(), grid_, get_stripe_bounds(), holders_by_slot);
    cut_shards(holders);
    return unreachable_rows;
  }

  // Returns the shard size of a plan with row groups.
  [[nodiscard]] uint64_t find_common_shard_rows() const {
    uint64_t shard_rows = grid_.keeps_slots ? previous_->get_content().shard_rows() : UINT64_MAX;
    for (const PlanCandidate* member : grid_.slots) {
      if (member != nullptr) shard_rows = std::min(shard_rows, get_shard_rows(*member));
    }
    return shard_rows;
  }

  void cut_shards(std::vector<RowHolder>& holders) const {
    const uint64_t common_rows = grid_.width > 1 ? find_common_shard_rows() : UINT64_MAX;
    auto holder = holders.begin();
    for (const PlanCandidate* member : grid_.slots) {
      if (member == nullptr) continue;
      const uint64_t shard_rows = std::min(common_rows, get_shard_rows(*member));
      if (request_.job.row_count() / shard_rows <= kMaxListedShardCount)
        cut_at_stripes(*holder, get_stripe_bounds(), shard_rows);
      ++holder;
    }
  }

  void write_placement(const std::vector<RowHolder>& holders) {
    plan_.clear_slots();
    clear_row_groups(plan_);
    if (!grid_.keeps_slots) plan_.set_radix(radix_);
    plan_.set_max_members_per_core(hosts_.get_max_members_per_core());
    write_slots(holders);
    if (grid_.width == 1) return select_merging_members(request_, grid_, plan_);
    if (plan_.epoch() == 1) plan_.set_initial_row_group_width(grid_.width);
    plan_.set_row_group_epoch(plan_.epoch());
    plan_.set_row_group_width(grid_.width);
    plan_.set_grid_row_length(grid_.row_length);
    plan_.set_shard_rows(find_common_shard_rows());
    write_row_groups(request_, grid_, plan_);
  }

  void write_slots(const std::vector<RowHolder>& holders) {
    const bool has_warm_member =
        previous_ == nullptr && grid_.width == 1 && std::ranges::any_of(holders, has_cached_rows);
    auto holder = holders.begin();
    for (const PlanCandidate* candidate : grid_.slots) {
      wire::Member& member = *plan_.add_slots();
      if (candidate == nullptr) continue;
      member = encode_identity(candidate->identity);
      member.set_host_core_count(hosts_.get_core_count(member.api_address()));
      member.set_weight(holder->weight);
      for (const RowRange& range : holder->rows) *member.add_rows() = encode_range(range);
      member.set_is_slow(is_slow(*candidate));
      member.set_is_cold(has_warm_member && !has_cached_rows(*holder));
      member.set_reads_all_rows(!member.is_slow() && holder->readable_rows.size() >= request_.job.row_count());
      if (const auto slot = find_previous_slot(*candidate)) {
        has_moved_rows_ |= holder->rows != previous_->list_rows(*slot);
        const wire::Member& before = previous_->get_member(*slot);
        member.set_demotion_count(before.demotion_count() + (member.is_slow() && !before.is_slow() ? 1 : 0));
      }
      ++holder;
    }
  }

  void write_memory_limits() {
    plan_.mutable_job()->set_min_state_bytes(request_.job.min_state_bytes());
    *plan_.mutable_job()->mutable_rank() = request_.job.rank();
    if (request_.memory_refusal) *plan_.mutable_memory_refusal() = *request_.memory_refusal;
    plan_.set_max_cache_bytes(request_.max_cache_bytes);
    plan_.set_max_pool_size(request_.max_pool_size);
    uint64_t window_bytes = plan_.initial_capacity().credit_bytes();
    for (const PlanCandidate* member : grid_.slots) {
      if (member != nullptr) window_bytes = std::min(window_bytes, member->reply.capacity().credit_bytes());
    }
    plan_.set_window_bytes(window_bytes < plan_.initial_capacity().credit_bytes() ? window_bytes : 0);
  }

  [[nodiscard]] std::string_view describe_departure(Incarnation worker) const {
    if (previous_->is_suspended()) return "had suspended the job";
    if (request_.draining_workers.contains(worker)) return "drains";
    if (request_.small_workers.contains(worker)) return "has too little memory";
    if (request_.terminated_workers.contains(worker)) return "has terminated";
    if (assessment_.stragglers.contains(worker)) return assessment_.stragglers.at(worker);
    return assessment_.disconnected.contains(worker) ? "has a failed link" : "does not answer";
  }

  void record_departures() {
    std::set<Incarnation> members;
    for (const wire::Member& member : plan_.slots()) members.insert(member.incarnation());
    bool has_lost_rows = false;
    size_t loss_count = plan_.unreplaced_member_count();
    MemberChanges changes{.joined_count = joined_count_};
    for (const Slot slot : previous_->get_topology().get_members()) {
      const WorkerIdentity worker = previous_->get_identity(slot);
      if (members.contains(worker.incarnation)) continue;
      reasons_.push_back(fmt::format("{} {}", worker.api_address, describe_departure(worker.incarnation)));
      ++changes.departed_count;
      if (request_.draining_workers.contains(worker.incarnation)) continue;
      has_lost_rows |= previous_->count_rows(slot) != 0;
      record_eviction(worker);
      ++loss_count;
      changes.silent_loss_count += is_silent(worker) ? 1 : 0;
    }
    remove_old_evictions(plan_);
    plan_.set_unreplaced_member_count(loss_count - std::min(loss_count, joined_count_));
    *plan_.mutable_churn() = update_churn_record(request_, changes);
    if (assessment_.has_blocked_majority && has_lost_rows)
      plan_.set_stall_backoff_exponent(plan_.stall_backoff_exponent() + 1);
    if (!assessment_.has_bottleneck) return;
    // Finding any of the stragglers again would now stall the job for the link idle time.
    for (wire::Eviction& eviction : *plan_.mutable_evictions()) {
      if (eviction.is_straggler() && !members.contains(eviction.incarnation()))
        eviction.set_backoff_exponent(std::max(eviction.backoff_exponent(), kStallBackoffExponent));
    }
  }

  // A process that is exiting resets its connections some time before it refuses new ones.
  [[nodiscard]] bool is_silent(const WorkerIdentity& worker) const {
    const auto is_reset = [&](const wire::Failure& failure) {
      return failure.peer() == worker.incarnation && !failure.is_silent();
    };
    return request_.silent_workers.contains(worker.incarnation) &&
           std::ranges::none_of(request_.candidates, [&](const PlanCandidate& candidate) {
             return std::ranges::any_of(candidate.reply.failures(), is_reset);
           });
  }

  void record_eviction(const WorkerIdentity& worker) {
    wire::Eviction& eviction = find_or_add_eviction(plan_, worker);
    if (previous_->is_suspended() && eviction.is_faulty()) return;  // The suspended plan has recorded the withdrawal.
    eviction.set_is_silent(is_silent(worker));
    eviction.set_is_straggler(assessment_.stragglers.contains(worker.incarnation));
    const auto candidate = std::ranges::find(request_.candidates, worker, &PlanCandidate::identity);
    eviction.set_is_faulty(candidate != request_.candidates.end() && candidate->reply.is_faulty());
    // A live process with a fault probably keeps it, and finding that again costs about 16 times as much as an epoch.
    const bool is_alive = eviction.is_straggler() || assessment_.disconnected.contains(worker.incarnation);
    uint32_t min_exponent = is_alive ? 4 : 1;
    if (assessment_.stalled_members.contains(worker.incarnation) || eviction.is_faulty())
      min_exponent = kStallBackoffExponent;
    eviction.set_backoff_exponent(std::clamp(eviction.backoff_exponent() + 1, min_exponent, kMaxBackoffExponent));
  }

  const PlanRequest& request_;
  const MemberAssessment& assessment_;
  const HostCapacity& hosts_;
  const Plan* previous_;
  uint32_t radix_;  // Of a new grid.
  Grid grid_;
  bool has_fast_member_;
  bool uses_block_rows_ = are_block_rows_disjoint(request_.candidates);
  RangeSet fast_readable_rows_;
  wire::Plan plan_;
  size_t joined_count_ = 0;
  bool has_new_weights_ = false;
  bool has_moved_rows_ = false;
  std::vector<std::string> reasons_;
};

// Every tile waits until a new member has prepared its rows, but the members prepare a lost one's rows in parallel. So
// while epochs end before that, new workers join only when half of the members are lost.
bool defers_joins(const Plan& plan) {
  const wire::Plan& content = plan.get_content();
  return content.churn().is_join_slow() && content.unreplaced_member_count() != 0 &&
         content.unreplaced_member_count() < plan.get_member_count();
}

PlanProposal build_plan_of_candidates(const PlanRequest& request) {
  const MemberAssessment assessment = assess_members(request);
  Candidates all_candidates;
  Candidates healthy_candidates;
  for (const PlanCandidate& candidate : request.candidates) {
    const Incarnation incarnation = candidate.identity.incarnation;
    all_candidates.push_back(&candidate);
    if (!assessment.stragglers.contains(incarnation) && !assessment.disconnected.contains(incarnation)) {
      healthy_candidates.push_back(&candidate);
    }
  }
  const HostCapacity hosts(request);
  hosts.remove_surplus_workers(request, healthy_candidates);
  PlanProposal proposal = PlanBuilder(request, assessment, hosts, healthy_candidates).build_proposal();
  if (proposal.plan) return proposal;
  std::erase_if(all_candidates, [&](const PlanCandidate* candidate) {
    return std::ranges::count(healthy_candidates, candidate) == 0 &&
           decode_range_set(candidate->reply.readable_rows()).compute_intersection(proposal.unreachable_rows).empty();
  });
  return PlanBuilder(request, assessment, hosts, all_candidates).build_proposal();
}

}  // namespace

size_t compute_useful_worker_count(const wire::JobSummary& job) {
  if (job.has_local_input()) return Plan::kMaxSlotCount;
  const uint64_t min_rows = std::max(kMinRowsPerWorker, kMinCellsPerWorker / (uint64_t{job.column_count()} + 2));
  const uint64_t worker_count =
      job.requested_worker_count() != 0 ? job.requested_worker_count() : job.row_count() / min_rows + 1;
  return std::min<uint64_t>(worker_count, Plan::kMaxSlotCount);
}

PlanProposal build_plan(const PlanRequest& request) {
  // The workers' blocks and cached rows are all that remains of a requeued job's placement.
  if (request.previous && request.previous->get_content().is_requeued() && !request.has_crashed_reader &&
      !request.previous->get_content().has_failed_transfer()) {
    PlanRequest first_request = request;
    first_request.requeued_plan = std::exchange(first_request.previous, nullptr);
    return build_plan(first_request);
  }
  PlanProposal proposal = build_plan_of_candidates(request);
  size_t join_count = request.optional_candidates.size();
  if (proposal.plan) {
    const size_t useful_count = compute_useful_worker_count(request.job);
    join_count = std::min(join_count, useful_count - std::min(useful_count, proposal.plan->get_member_count()));
    if (!request.adds_workers && (!proposal.is_needed || defers_joins(*proposal.plan))) join_count = 0;
  }
  if (join_count == 0) return proposal;
  PlanRequest extended_request = request;
  std::ranges::copy(request.optional_candidates | std::views::take(join_count),
                    std::back_inserter(extended_request.candidates));
  return build_plan_of_candidates(extended_request);
}

PlanPointer build_suspended_plan(const Plan& previous, const WorkerIdentity& proposer, bool is_proposer_faulty) {
  wire::Plan plan = create_suspended_plan(previous, proposer);
  plan.set_reason("no worker can read some rows");
  if (is_proposer_faulty) {
    plan.set_reason(fmt::format("{} has internal errors, and other workers are busy", proposer.api_address));
    wire::Eviction& eviction = find_or_add_eviction(plan, proposer);
    eviction.set_is_faulty(true);
    eviction.set_is_straggler(true);
    eviction.set_backoff_exponent(std::max(eviction.backoff_exponent(), kStallBackoffExponent));
  }
  return std::make_shared<const Plan>(plan.SerializeAsString());
}

PlanPointer build_requeued_plan(const Plan& previous, const WorkerIdentity& proposer, uint64_t denied_state_bytes) {
  wire::Plan plan = create_suspended_plan(previous, proposer);
  plan.set_is_requeued(true);
  plan.set_reason(denied_state_bytes == 0 ? "an earlier job or one of a higher priority needs the memory"
                                          : "the job's state needs more memory than the other jobs leave");
  // A margin could make a job that fits wait for a long job's end. The minimum growth bounds the suspensions.
  if (const uint64_t expected_bytes = plan.job().expected_state_bytes(); denied_state_bytes > expected_bytes)
    plan.mutable_job()->set_expected_state_bytes(std::max(denied_state_bytes, expected_bytes / 4 * 5));
  return std::make_shared<const Plan>(plan.SerializeAsString());
}

PlanPointer build_restart_plan(const Plan& previous, const WorkerIdentity& proposer) {
  wire::Plan plan = build_suspended_plan(previous, proposer, /*is_proposer_faulty=*/false)->get_content();
  plan.mutable_job()->set_restart_epoch(plan.epoch());
  plan.set_reason("the input appears invalid, so the job fetches it again");
  return std::make_shared<const Plan>(plan.SerializeAsString());
}

}  // namespace exactsplit
