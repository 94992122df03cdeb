#pragma once

#include <cmath>
#include <deque>
#include <map>
#include <set>
#include <vector>

#include "protocol/core/actions.h"
#include "protocol/core/timeouts.h"

namespace exactsplit {

// One member's links to its tree neighbors in one epoch. Sends messages and heartbeats, and detects failed links.
// Not thread-safe.
class PeerLinks {
 public:
  // `actions` must outlive the links. `previous` is null, or the links of the previous epoch.
  PeerLinks(PlanPointer plan, Slot slot, Timeouts timeouts, Seconds now, const PeerLinks* previous,
            ActionQueue& actions);

  [[nodiscard]] const Plan& get_plan() const { return *plan_; }
  [[nodiscard]] Slot get_slot() const { return slot_; }
  [[nodiscard]] const TreeLinks& get_reduction_links(const TileLayout& tile) const;
  [[nodiscard]] const TreeLinks& get_decision_links() const;
  [[nodiscard]] size_t get_peer_count() const { return links_.size(); }
  [[nodiscard]] std::vector<Slot> list_peers() const;
  [[nodiscard]] const Timeouts& get_timeouts() const { return timeouts_; }

  void set_silence_factor(double factor) { timeouts_.silence_factor = factor; }

  // Sends a message that must arrive. If it does not, the link fails at one of its ends.
  void send_message(Slot peer, StepToken step, wire::Message message, Bytes payload = {});
  // Adds the state of each link to `heartbeat`.
  void send_heartbeats(uint32_t step_index, wire::Heartbeat heartbeat, Seconds now);

  void record_message(Incarnation sender, const wire::Message& message, Seconds now);
  // Returns whether this fails a link for the first time. It does not if only heartbeats can have been lost.
  bool record_connection_failure(Incarnation peer, bool is_terminated, std::string_view error);

  // Returns the peers whose link was reset, or has waited for `timeout_fraction` of its timeout, in order.
  [[nodiscard]] std::vector<Incarnation> list_suspects(Seconds now, double timeout_fraction = 1) const;
  // Returns the peers that are interrupted again and again, or whose messages arrive late. Returns none if most are,
  // or if several links are delayed, because the cause is then at this member or in the network. `tolerance` shortens
  // the timeouts.
  [[nodiscard]] std::vector<Incarnation> list_slow_peers(Seconds now, Seconds tolerance = 0) const;
  // Returns the slow peers once the link of one has been busy for the idle time, however many links are delayed.
  // Returns none unless about half of the links are idle, which congestion rules out.
  [[nodiscard]] std::vector<Incarnation> list_bottleneck_peers(Seconds now, Seconds tolerance = 0) const;
  // Returns the links that cannot finish this epoch, even if their peers are alive.
  [[nodiscard]] std::vector<wire::Failure> list_failures(Seconds now) const;
  // True if the messages of most peers arrive late, and the peers report no congestion.
  [[nodiscard]] bool is_receiving_slowly() const;
  // True if the messages of most members were delayed within the stall timeout. A member that is marked slow receives
  // no partial sums, so its idle links do not show a recovery.
  [[nodiscard]] bool has_recently_received_slowly(Seconds now) const;

  // The activity count is a logical clock. A member increments it after completing tasks, and adopts any greater count
  // from a heartbeat. So it grows on all members for as long as one of them completes tasks.
  void record_activity() { ++activity_count_; }
  [[nodiscard]] uint64_t get_activity_count() const { return activity_count_; }

  // Declares the peers that owe this member a message of many megabytes, whose time says nothing about a slow link.
  void set_large_message_senders(std::set<Slot> slots) { large_message_senders_ = std::move(slots); }

 private:
  struct Link {
    Slot slot = 0;
    bool has_received_message = false;
    bool is_bulk_connection_open = false;
    std::optional<std::string> connection_error;  // Set if messages may have been lost.
    bool is_suspected_by_peer = false;
    Seconds last_arrival_time = 0;
    Seconds interruption_seconds = 0;  // A decaying sum of the finished interruptions.
    // The same without those that most links have shared, and with at most a failure timeout for each.
    Seconds own_interruption_seconds = 0;
    Seconds interruption_end_time = -HUGE_VAL;
    Seconds delivery_time = 0;       // When the lowest outstanding message last arrived, or none was outstanding.
    Seconds delay_time = -HUGE_VAL;  // When an announced message had last been queued for long.
    Seconds busy_time = 0;           // When the link last had an outstanding message or interruption_seconds.
    Seconds busy_start_time = 0;     // The first busy_time after a gap of over a failure timeout.
    Seconds slow_time = -HUGE_VAL;   // When is_slow last held.
    // A bottleneck of the previous epoch stays one until this time, or its first message of this epoch.
    Seconds report_expiry_time = -HUGE_VAL;
    bool peer_has_delayed_links = false;
    uint64_t sent_count = 0;
    RangeSet received_sequence_numbers{{0, 1}};
    // The last sequence number and the time of each heartbeat that announced a message that is still outstanding.
    std::deque<std::pair<uint64_t, Seconds>> announcements;

    [[nodiscard]] uint64_t get_lowest_missing_number() const {
      return received_sequence_numbers.get_ranges().front().end;
    }
  };

  void record_arrival(Link& link, Seconds now);
  // Returns whether the links of most members have been interrupted at some time since `start_time`.
  [[nodiscard]] bool has_shared_interruption(Seconds start_time, Seconds now) const;
  void record_heartbeat(Link& link, const wire::Heartbeat& heartbeat, Seconds now);
  void add_contacted_slots(size_t byte_index, uint8_t bits, Seconds now);
  [[nodiscard]] bool has_low_bandwidth(const Link& link, Seconds tolerance) const;
  [[nodiscard]] bool is_slow(const Link& link, Seconds now, Seconds tolerance) const;
  // One slow member delays only one link of each peer. More delayed links than that show congestion.
  [[nodiscard]] size_t get_congestion_link_count() const;
  // Returns whether `peer_count` is over half of the peers and this member.
  [[nodiscard]] bool is_member_majority(size_t peer_count) const { return 2 * peer_count > links_.size() + 1; }
  [[nodiscard]] size_t count_delayed_links() const;
  [[nodiscard]] bool has_delayed_links() const;
  [[nodiscard]] bool do_peers_report_congestion() const;
  [[nodiscard]] bool is_silent(const Link& link, Seconds now, double timeout_fraction) const;
  // Returns for how long `link` may be silent, if that is `timeout` once a message has arrived.
  [[nodiscard]] Seconds get_silence_timeout(const Link& link, Seconds timeout) const;
  [[nodiscard]] bool is_stalled(const Link& link, Seconds now, double timeout_fraction) const;
  void enqueue_message(Slot peer, wire::Message message, Bytes payload);

  PlanPointer plan_;
  Slot slot_;
  Timeouts timeouts_;
  ActionQueue& actions_;
  std::vector<TreeLinks> reduction_links_;  // By owner slot.
  std::map<Incarnation, Link> links_;
  std::vector<uint8_t> contacted_slots_;  // See wire::Heartbeat.
  std::set<Slot> large_message_senders_;
  Seconds contact_time_;  // When contacted_slots_ last grew.
  uint64_t activity_count_ = 0;
};

}  // namespace exactsplit
