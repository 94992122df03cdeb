#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <cstdint>

namespace exactsplit {

using Seconds = double;

// Every protocol timeout, as a multiple of the failure timeout. None of them affects a result.
struct Timeouts {
  // A peer that was heard before and is then silent for this long is suspected.
  Seconds failure = 3;
  // Below 1 while members keep vanishing silently. It shortens the timeouts for silent peers and for proposals.
  double silence_factor = 1;
  // How long a healthy member may wait for a core that it shares with others. Peers allow for it beyond their timeouts.
  Seconds scheduling_delay = 0;

  // Returns longer timeouts for `colocated_count` workers that compete for the cores of one host.
  [[nodiscard]] Timeouts scale_for_host(size_t colocated_count, double members_per_core) const {
    constexpr Seconds kDelayPerMember = 0.15;
    const Seconds scaled_failure = failure * (1 + static_cast<double>(colocated_count - 1) / 100);
    return {.failure = scaled_failure,
            .scheduling_delay = std::min(kDelayPerMember * (members_per_core - 1), scaled_failure)};
  }

  [[nodiscard]] Seconds get_heartbeat_interval() const { return failure / 6; }
  // Silent losses that are closer than this let the job expect more of them.
  [[nodiscard]] Seconds get_silent_loss_window() const { return 8 * failure; }
  // The silence_factor of such a job. Delays grow with the number of links, and the constant covers late ticks.
  [[nodiscard]] double get_min_silence_factor(size_t member_count) const {
    return std::min(1.0, std::max((1 + static_cast<double>(member_count) / 250) / 6, 0.5 / failure));
  }
  // A poll needs more than a heartbeat from each worker, so its timeouts shrink less.
  [[nodiscard]] double get_poll_factor() const { return std::max(silence_factor, 0.5); }
  // Within this time some worker of a live plan renews its lease.
  [[nodiscard]] Seconds get_lease_renewal_delay() const { return std::max(1.0, failure / 3); }
  // Among hundreds of machines, the first packet to a peer can take seconds.
  [[nodiscard]] Seconds get_first_contact_timeout(size_t member_count) const {
    return failure * (4 + static_cast<double>(member_count) / 250);
  }
  // Two members that both answer polls lose their link after this much silence. Until then TCP may deliver.
  [[nodiscard]] Seconds get_link_timeout() const { return 3 * failure; }
  // A longer interval between two messages of a peer is an interruption. The constant covers late ticks.
  [[nodiscard]] Seconds get_max_message_interval() const {
    return get_heartbeat_interval() + std::max(0.3, failure / 10) + scheduling_delay;
  }
  // A peer is slow if the next of the messages that it has announced takes this long to arrive.
  [[nodiscard]] Seconds get_max_transfer_time() const { return failure * 2 / 3 + 2 * scheduling_delay; }
  // The same for any of them. The sender with the least bandwidth queues a whole credit window, however small its
  // deficit.
  [[nodiscard]] Seconds get_max_queue_time() const { return 3 * failure + 2 * scheduling_delay; }
  // A link is delayed if an announced message has been outstanding for longer: beyond the next heartbeat.
  [[nodiscard]] Seconds get_max_uncongested_queue_time() const { return 1.5 * get_heartbeat_interval(); }
  // A link is idle if no heartbeat has found a message in flight for this long. A sender divides its bandwidth among
  // `link_count` links, so about four heartbeats of a saturated one would have.
  [[nodiscard]] Seconds get_link_idle_time(size_t link_count) const {
    return std::max(get_max_queue_time(), 4 * get_heartbeat_interval() * static_cast<double>(link_count));
  }
  // The root stores the results of finished tiles at most this often.
  [[nodiscard]] Seconds get_checkpoint_interval() const { return get_heartbeat_interval(); }
  // With less work left than this, a member finishes before a thief could help it.
  [[nodiscard]] Seconds get_min_stealable_backlog() const { return failure / 8; }
  // A shorter task would spend much of its time on its table, and on sending it.
  [[nodiscard]] Seconds get_min_task_time() const { return failure / 32; }
  // Applies to a message that heartbeats have announced, and to a worker that completes none of its tasks.
  [[nodiscard]] Seconds get_stall_timeout() const { return 20 * failure; }
  // Applies instead if most members complete no task, which may mean that the job's tasks are long. Each eviction for
  // that cause increments `backoff_exponent`, so a task of any length is eventually left to finish.
  [[nodiscard]] Seconds get_blocking_timeout(size_t member_count, uint32_t backoff_exponent) const {
    return get_stall_timeout() * (member_count == 1 ? 1 : 2) * std::exp2(backoff_exponent);
  }
  [[nodiscard]] Seconds get_poll_timeout(size_t target_count) const {
    return failure * (1 + static_cast<double>(target_count) / 100);
  }
  // A poll waits this long for a worker that its peers suspect.
  [[nodiscard]] Seconds get_suspect_reply_timeout() const {
    return get_poll_factor() * failure / 12 + scheduling_delay;
  }
  // A worker waits this long for room before it answers a queued job's poll.
  [[nodiscard]] Seconds get_busy_reply_delay() const { return failure / 3; }
  // A job waits this long for later jobs of its own priority to end, before it preempts them.
  [[nodiscard]] Seconds get_preemption_delay() const { return 4 * failure; }
  // A job that higher priorities have kept waiting for this long gets the highest rank, for the promotion duration.
  [[nodiscard]] Seconds get_starvation_timeout() const { return 10 * get_promotion_duration(); }
  [[nodiscard]] Seconds get_promotion_duration() const { return 20 * failure; }
  // A queued job polls with a snapshot of up to this age, so a queue's store requests grow only logarithmically.
  [[nodiscard]] Seconds get_max_snapshot_age(uint32_t predecessor_count) const {
    return 4 * failure * predecessor_count;
  }
  // A job keeps its admissions for this long while it reloads such a snapshot. An earlier job's poll waits longer for
  // that memory, so jobs whose loads are slow cannot starve each other.
  [[nodiscard]] Seconds get_snapshot_reload_timeout() const { return get_busy_reply_delay() / 2; }
  // A polled worker keeps its admission for this long without a plan.
  [[nodiscard]] Seconds get_admission_timeout(size_t target_count) const {
    return get_poll_timeout(target_count) + 2 * failure;
  }
  [[nodiscard]] Seconds get_outcome_check_interval() const { return 4 * failure; }
  // A polled worker keeps its participant for this long without a plan.
  [[nodiscard]] Seconds get_standby_timeout() const { return 20 * failure; }
  // The estimated job time for polling, storing a plan and restarting the tasks.
  [[nodiscard]] Seconds get_replanning_time(size_t member_count) const { return get_poll_timeout(member_count) / 12; }
  [[nodiscard]] Seconds get_worker_listing_interval(size_t member_count) const {
    return 4 * get_replanning_time(member_count);
  }
  // A member waits this long for the `rank` unsuspected members before it to propose a plan.
  [[nodiscard]] Seconds get_proposal_delay(size_t rank) const {
    return rank == 0 ? 0 : silence_factor * failure * (0.5 + 0.5 * std::log2(static_cast<double>(rank)));
  }
};

}  // namespace exactsplit
