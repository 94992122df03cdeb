#include "protocol/reduction/step_sequencer.h"

#include <algorithm>

#include "protocol/core/step_summary.h"
#include "protocol/reduction/coverage.h"

namespace exactsplit {
namespace {

// The pause before another lookup round, as a share of the time that the step has waited for another job.
constexpr double kLookupPauseShare = 0.03;

}  // namespace

StepSequencer::StepSequencer(PeerLinks& links, JobHistory& history, ActionQueue& actions, MemberResources resources,
                             const std::function<wire::MemberStatistics()>& collect_statistics)
    : links_(links),
      history_(history),
      actions_(actions),
      context_{links, history, actions, std::move(resources)},
      collect_statistics_(collect_statistics),
      reports_early_(links.get_plan().get_content().churn().has_departure_interval() &&
                     links.get_decision_links().parent && links.get_decision_links().children.empty() &&
                     history.get_step_index() == 0 && history.get_finished_tiles().empty()),
      initial_decisions_(history.get_decisions()),
      may_count_slices_(may_count_slices(links.get_plan())) {
  wire::Message message;
  const std::vector<uint64_t>& checksums = initial_decisions_.get_checksums();
  message.mutable_sync()->mutable_history_checksums()->Assign(checksums.begin(), checksums.end());
  for (const Slot child : links_.get_decision_links().children) {
    links_.send_message(child, get_token(), message, links_.get_plan().get_bytes());
  }
  prepare_step();  // All members load the job at once, instead of one level of the tree after another.
  advance_state();
}

void StepSequencer::handle_message(ReceivedMessage received) {
  const std::optional<Slot> sender = links_.get_plan().find_slot(received.sender.incarnation);
  if (!sender) return;
  wire::Message& message = received.message;
  // The rounds of a step differ only in their numbers.
  if (message.has_lookup_report()) message.set_allocated_report(message.release_lookup_report());
  if (message.has_next_round()) message.set_allocated_start(message.release_next_round());
  if (message.has_sync()) {
    const auto& checksums = message.sync().history_checksums();
    history_checksums_.try_emplace(*sender, checksums.begin(), checksums.end());
  } else if (message.has_report()) {
    handle_report(*sender, std::move(message));
  } else if (message.has_result_backup()) {
    if (step_ && requested_step_ == get_token() && is_from_step(message, get_token())) {
      handle_result_backup(*sender, message.result_backup());
    }
  } else if (message.has_start()) {
    handle_start(std::move(message));
  } else {
    handle_tile_message(std::move(received));
  }
  advance_state();
}

void StepSequencer::handle_start(wire::Message message) {
  // The first Start of an epoch may repeat the current step. Each later one begins a new round or step.
  const bool is_repeated = message.step_index() == started_step_index_ && message.start().round() <= start_.round();
  if (state_ != State::kAwaitingStart || message.step_index() < history_.get_step_index() || is_repeated) return;
  std::optional<DecisionLog> decisions = history_.get_decisions().apply_difference(message.start().decisions());
  if (!decisions) return;  // The Start is for an earlier participant of this worker.
  history_.set_decisions(*std::move(decisions));
  if (message.start().has_summary()) actions_.emplace_back(RecordStatistics{message.start().summary()});
  start_step(std::move(*message.mutable_start()));
}

void StepSequencer::handle_report(Slot child, wire::Message message) {
  const bool is_in_round = state_ == State::kStarting || state_ == State::kLookingUp || state_ == State::kRunning;
  const bool is_expected = message.report().is_sync_reply() ? state_ == State::kSynchronizing
                                                            : is_in_round && is_from_step(message, get_token()) &&
                                                                  message.report().round() == start_.round();
  if (!is_expected || std::ranges::count(links_.get_decision_links().children, child) == 0) return;
  if (const wire::Report& report = message.report(); report.is_sync_reply()) {
    if (message.step_index() > history_.get_step_index()) {
      std::optional<DecisionLog> decisions = initial_decisions_.apply_difference(report.decisions());
      if (!decisions) return;  // The reply is for an earlier participant of this worker.
      history_.set_decisions(*std::move(decisions));
    }
    history_checksums_[child].assign(report.history_checksums().begin(), report.history_checksums().end());
  } else {
    history_checksums_[child] = history_.get_decisions().get_checksums();
  }
  child_reports_[child] = std::move(message);
}

void StepSequencer::handle_result_backup(Slot sender, const wire::Report& backup) {
  // Its tiles are complete only with the entries of that round's Start.
  if (backup.round() != 0 && backup.round() != start_.round()) return;
  history_.add_results(*step_, backup.finished_tiles(), backup.entries());
  if (const std::optional<Slot> parent = links_.get_decision_links().parent; !parent || sender == *parent) return;
  backup_tiles_.insert(decode_range_set(backup.finished_tiles()));
  for (const auto& entry : backup.entries().entries()) backup_keys_.insert(entry.key());
}

void StepSequencer::handle_tile_message(ReceivedMessage received) {
  const wire::Message& message = received.message;
  if (message.step_index() < history_.get_step_index()) return;
  if (!reducer_ || message.step_index() > history_.get_step_index() || message.round() > start_.round()) {
    if (!message.has_heartbeat()) early_messages_.push_back(std::move(received));
  } else if (message.has_heartbeat() ||
             (is_from_step(message, get_token()) && is_from_round(message, start_.round()))) {
    reducer_->handle_message(*links_.get_plan().find_slot(received.sender.incarnation), message,
                             std::move(received.payload));
  }
}

void StepSequencer::handle_step_prepared(StepToken token, PreparedStep step) {
  if (token != requested_step_) return;
  step_ = std::move(step);
  advance_state();
}

void StepSequencer::handle_tile_checkpoint(StepToken token, wire::TileCheckpoint checkpoint) {
  if (token != requested_checkpoint_ || state_ != State::kSynchronizing) return;
  checkpoint_ = std::move(checkpoint);
  remaining_checkpoint_wait_ = 0;
  advance_state();
}

void StepSequencer::handle_lookup_result(StepToken token, const TilesLookedUp& result) {
  if (token != get_token() || state_ != State::kLookingUp) return;
  lookup_->add_own_result(result);
  advance_state();
}

void StepSequencer::handle_task_result(StepToken token, TaskResult result) {
  if (token != get_token()) return;
  if (const auto* finalized = std::get_if<TileFinalized>(&result)) {
    history_.add_own_result(*step_, finalized->tile_index, finalized->result);
    add_to_backup(RangeSet({finalized->tile_index, finalized->tile_index + 1}), finalized->result.entries);
  }
  reducer_->handle_result(std::move(result));
  advance_state();
}

void StepSequencer::advance_time(Seconds elapsed) {
  if (reducer_) reducer_->advance_time(elapsed);
  lookup_seconds_ += elapsed;
  if (delayed_start_ && lookup_seconds_ >= delayed_start_time_) {
    start_step(std::exchange(delayed_start_, {}).value());
    advance_state();
  }
  if (remaining_checkpoint_wait_ <= 0) return;
  remaining_checkpoint_wait_ -= elapsed;
  advance_state();
}

void StepSequencer::add_to_backup(const RangeSet& tiles, const ResultEntries& entries) {
  if (links_.get_peer_count() == 0) return;
  backup_tiles_.insert(tiles);
  for (const auto& [key, value] : entries) backup_keys_.insert(key);
}

// Each key has its merged entry, so a backup does not grow with the tiles that compete for a key.
void StepSequencer::send_result_backup() {
  if (state_ != State::kRunning || backup_tiles_.empty()) return;
  const TreeLinks& tree = links_.get_decision_links();
  wire::Message message;
  wire::Report& backup = *message.mutable_result_backup();
  *backup.mutable_finished_tiles() = encode_range_set(std::exchange(backup_tiles_, {}));
  *backup.mutable_entries() = history_.encode_selected_entries(std::exchange(backup_keys_, {}));
  backup.set_round(start_.round());
  links_.send_message(tree.parent ? *tree.parent : tree.children.back(), get_token(), std::move(message));
}

bool StepSequencer::has_pending_task() const {
  return !step_ || (state_ == State::kLookingUp && !lookup_->has_own_result()) ||
         (reducer_ && reducer_->has_pending_task());
}

void StepSequencer::advance_state() {
  const TreeLinks& tree = links_.get_decision_links();
  if (state_ == State::kSynchronizing) {
    if (tree.parent && !history_checksums_.contains(*tree.parent)) return;
    const bool has_checkpoint = tree.parent || load_checkpoint();
    if (child_reports_.size() == tree.children.size() && (prepare_step() || reports_early_) && has_checkpoint)
      finish_round();
  }
  if (state_ == State::kLookingUp && lookup_->has_own_result() && child_reports_.size() == tree.children.size())
    finish_lookup_round();
  if (state_ == State::kStarting && std::exchange(reports_early_, false) && !start_.ends_lookup() && !prepare_step()) {
    state_ = State::kLookingUp;
    send_report(merge_child_reports());
  }
  if (state_ == State::kStarting && prepare_step()) begin_round();
  if (state_ != State::kRunning) return;
  merge_child_results();
  if (child_reports_.size() == tree.children.size() && reducer_->has_sent_all_tiles() &&
      covers_all_tiles(history_.get_finished_tiles(), required_tiles_)) {
    finish_round();
    advance_state();  // The root's next slice awaits no event.
  }
}

bool StepSequencer::prepare_step() {
  if (requested_step_ != get_token()) {
    requested_step_ = get_token();
    lookup_.reset();
    step_.reset();
    actions_.emplace_back(PrepareStep{get_token(), history_.get_decisions(), may_count_slices_});
  }
  return step_.has_value();
}

bool StepSequencer::load_checkpoint() {
  // The root of the previous epoch holds all that it has stored.
  if (history_.get_root_epoch() + 1 == get_token().epoch) return true;
  if (requested_checkpoint_ != get_token()) {
    requested_checkpoint_ = get_token();
    checkpoint_.Clear();
    remaining_checkpoint_wait_ = links_.get_timeouts().failure;
    actions_.emplace_back(LoadTileCheckpoint{get_token(), history_.get_decisions()});
  }
  return remaining_checkpoint_wait_ <= 0;
}

void StepSequencer::start_step(wire::Start start) {
  state_ = State::kStarting;
  if (started_step_index_ && started_step_index_ != history_.get_step_index()) may_count_slices_ = false;
  started_step_index_ = history_.get_step_index();
  reducer_.reset();
  backup_tiles_ = {};
  backup_keys_.clear();
  // The root has just collected the results of earlier epochs, of which it may hold the only copy.
  if (!links_.get_decision_links().parent) add_to_backup(history_.get_finished_tiles(), history_.get_entries());
  start_ = std::move(start);
  start_.clear_decisions();
  if (!links_.get_decision_links().parent) {
    *start_.mutable_finished_tiles() = encode_range_set(history_.get_finished_tiles());
    if (start_.ends_lookup()) choose_slice(start_);
  }
  if (start_.ends_lookup()) adopt_saved_sums();
  for (const Slot child : links_.get_decision_links().children) send_start(child);
  prepare_step();
}

void StepSequencer::choose_slice(wire::Start& start) {
  if (slice_row_count_ == 0) return;
  const Plan& plan = links_.get_plan();
  SavedSums sums = history_.take_saved_sums();
  const std::vector<TileTask> tasks = list_unfinished_tasks(step_->layout, start);
  for (const TileTask& task : tasks) {
    std::optional<wire::SavedSum> sum = sums.take_sum(task);
    if (!sum) continue;
    sum->set_owner(plan.get_row_groups().find_owner(step_->layout.tiles[task.tile_index]));
    *start.add_saved_sums() = *std::move(sum);
  }
  // The epoch has then lasted longer than a whole tile takes.
  const bool has_all_rows = std::ranges::all_of(plan.get_topology().get_members(),
                                                [&](Slot slot) { return plan.count_rows(slot) <= slice_row_count_; });
  if (tasks.empty() || (has_all_rows && start.saved_sums().empty())) return;
  start.set_slice_row_count(slice_row_count_);
  if (!has_all_rows) slice_row_count_ = compute_next_slice_row_count(slice_row_count_);
}

void StepSequencer::adopt_saved_sums() {
  history_.take_saved_sums();
  for (wire::SavedSum& sum : *start_.mutable_saved_sums()) {
    if (!sum.has_partial()) continue;
    const std::unique_ptr<Bytes> partial(sum.release_partial());
    wire::SavedSum complete_sum = sum;
    complete_sum.set_partial(std::move(*partial));
    history_.add_saved_sum(std::move(complete_sum));
  }
}

// A saved sum goes to the tile's owner, and to one child of the root, so that it outlasts any one member.
void StepSequencer::send_start(Slot child) {
  const TreeLinks& tree = links_.get_decision_links();
  wire::Message message;
  wire::Start& start = *(start_.round() == 0 ? message.mutable_start() : message.mutable_next_round()) = start_;
  *start.mutable_decisions() = history_.get_decisions().encode_difference(history_checksums_.at(child));
  for (wire::SavedSum& sum : *start.mutable_saved_sums()) {
    const bool is_backup = !tree.parent && sum.owner() == links_.get_slot() && child == tree.children.back();
    if (!is_backup && !links_.get_plan().get_topology().is_in_decision_subtree(sum.owner(), child)) continue;
    const wire::SavedSum* own_sum = history_.get_saved_sums().find_sum(
        {.tile_index = sum.tile_index(), .cached_parts = PartSet(sum.cached_parts())});
    if (own_sum != nullptr) sum.set_partial(own_sum->partial());
  }
  links_.send_message(child, get_token(), std::move(message));
}

void StepSequencer::begin_round() {
  if (step_->layout.tiles.empty()) {
    state_ = State::kComplete;
    return;
  }
  if (!StepLookup::is_lookup_round(step_->layout, start_)) return start_reduction();
  state_ = State::kLookingUp;
  if (!lookup_) {
    lookup_.emplace(*step_, history_);
    lookup_seconds_ = 0;
  }
  actions_.emplace_back(lookup_->begin_round(get_token(), start_, links_));
}

void StepSequencer::finish_lookup_round() {
  for (const auto& [child, message] : child_reports_) lookup_->add_child_report(message.report());
  wire::Report report = merge_child_reports();
  if (links_.get_decision_links().parent) {
    lookup_->write_report(report);
    return send_report(std::move(report));
  }
  lookup_->finish_tiles();
  if (covers_all_tiles(history_.get_finished_tiles(), RangeSet({0, step_->layout.tiles.size()})))
    return decide_step(report);
  wire::Start start;
  start.set_round(start_.round() + 1);
  lookup_->write_start(start);
  // The first round tells the members which parts are missing. They may then see no reason to wait.
  if (start.ends_lookup() || start_.round() == 0) return start_step(std::move(start));
  state_ = State::kAwaitingStart;
  delayed_start_ = std::move(start);
  delayed_start_time_ = lookup_seconds_ * (1 + kLookupPauseShare);
}

void StepSequencer::start_reduction() {
  state_ = State::kRunning;
  history_.add_results(*step_, {}, start_.entries());
  const Topology& topology = links_.get_plan().get_topology();
  required_tiles_ = {};
  // A slice need not finish a tile.
  for (size_t tile_index = 0; tile_index < step_->layout.tiles.size() && start_.slice_row_count() == 0; ++tile_index) {
    const Slot owner = links_.get_plan().get_row_groups().find_owner(step_->layout.tiles[tile_index]);
    if (topology.is_in_decision_subtree(owner, links_.get_slot())) required_tiles_.insert(tile_index);
  }
  if (links_.get_decision_links().parent) {
    // The root holds the results of the tiles that earlier epochs finished.
    required_tiles_ = required_tiles_.compute_difference(decode_range_set(start_.finished_tiles()));
  }
  context_.resources.stored_groups = step_->stored_groups;
  reducer_.emplace(get_token(), step_->layout, start_, context_);
  for (ReceivedMessage& received : std::exchange(early_messages_, {})) handle_tile_message(std::move(received));
}

// Moves the children's results to the history.
void StepSequencer::merge_child_results() {
  for (auto& [child, message] : child_reports_) {
    if (!is_from_step(message, get_token())) continue;
    history_.add_results(*step_, message.report().finished_tiles(), message.report().entries());
    for (wire::SavedSum& sum : *message.mutable_report()->mutable_saved_sums()) history_.add_saved_sum(std::move(sum));
    message.mutable_report()->clear_saved_sums();
    message.mutable_report()->clear_entries();
    message.mutable_report()->clear_finished_tiles();
  }
}

// Returns the subtree's statistics.
wire::Report StepSequencer::merge_child_reports() {
  wire::Report merged;
  wire::MemberStatistics& statistics = *merged.add_statistics() = collect_statistics_();
  statistics.set_slot(links_.get_slot());
  statistics.set_peer_count(links_.get_peer_count());
  for (const auto& [child, message] : std::exchange(child_reports_, {}))
    merged.mutable_statistics()->MergeFrom(message.report().statistics());
  return merged;
}

void StepSequencer::finish_round() {
  const bool is_sync = state_ == State::kSynchronizing;
  merge_child_results();
  wire::Report report = merge_child_reports();
  if (const std::optional<Slot> parent = links_.get_decision_links().parent) {
    report.set_is_sync_reply(is_sync);
    if (const DecisionLog& decisions = history_.get_decisions(); is_sync) {
      *report.mutable_decisions() = decisions.encode_difference(history_checksums_.at(*parent));
      report.mutable_history_checksums()->Assign(decisions.get_checksums().begin(), decisions.get_checksums().end());
    }
    *report.mutable_finished_tiles() = encode_range_set(history_.get_finished_tiles());
    *report.mutable_entries() = encode_entries(history_.get_entries());
    write_saved_sums(report);
    return send_report(std::move(report));
  }
  if (is_sync) return finish_synchronization();
  if (start_.slice_row_count() != 0 &&
      !covers_all_tiles(history_.get_finished_tiles(), RangeSet({0, step_->layout.tiles.size()}))) {
    return start_next_slice();
  }
  decide_step(report);
}

// Omits the sums of start_, which the root has.
void StepSequencer::write_saved_sums(wire::Report& report) const {
  for (const auto& [key, sum] : history_.get_saved_sums().get_sums()) {
    const auto known_sum = std::ranges::find(start_.saved_sums(), sum.tile_index(), &wire::SavedSum::tile_index);
    if (known_sum == start_.saved_sums().end() || decode_range_set(known_sum->rows()) != decode_range_set(sum.rows()))
      *report.add_saved_sums() = sum;
  }
}

// The members have the entries of the cached parts from the step's first slice.
void StepSequencer::start_next_slice() {
  wire::Start start;
  start.set_round(start_.round() + 1);
  start.set_ends_lookup(true);
  *start.mutable_cached_parts() = start_.cached_parts();
  start_step(std::move(start));
}

void StepSequencer::finish_synchronization() {
  wire::TileCheckpoint checkpoint = std::exchange(checkpoint_, {});
  history_.add_results(*step_, checkpoint.finished_tiles(), checkpoint.entries());
  for (wire::SavedSum& sum : *checkpoint.mutable_saved_sums()) history_.add_saved_sum(std::move(sum));
  history_.set_root_epoch(get_token().epoch);
  const bool is_stalled = checkpoint.is_stalled() || !history_.get_saved_sums().empty() ||
                          is_step_stalled(links_.get_plan(), step_->layout);
  // A tile that stores blocks keeps its progress as those blocks.
  if (is_stalled && may_count_slices_ && step_->has_room_for_slices &&
      std::ranges::none_of(step_->layout.tiles, &TileLayout::stores_blocks)) {
    slice_row_count_ = compute_first_slice_row_count(links_.get_plan());
  }
  wire::Start start;
  *start.mutable_finished_tiles() = encode_range_set(history_.get_finished_tiles());
  start.set_ends_lookup(!StepLookup::is_lookup_round(step_->layout, start));  // For members that report early.
  start_step(std::move(start));
}

void StepSequencer::send_report(wire::Report report) {
  wire::Message message;
  report.set_round(start_.round());
  *(state_ == State::kLookingUp ? message.mutable_lookup_report() : message.mutable_report()) = std::move(report);
  links_.send_message(links_.get_decision_links().parent.value(), get_token(), std::move(message));
  state_ = State::kAwaitingStart;
}

void StepSequencer::decide_step(const wire::Report& report) {
  wire::Start start;
  *start.mutable_summary() = summarize_step(report.statistics());
  if (lookup_) lookup_->write_summary(*start.mutable_summary());
  history_.decide_step(*step_);
  slice_row_count_ = 0;
  actions_.emplace_back(RecordStatistics{start.summary(), {report.statistics().begin(), report.statistics().end()}});
  start_step(std::move(start));
}

}  // namespace exactsplit
