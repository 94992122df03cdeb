#include "worker/engine/run_report.h"

#include <algorithm>
#include <ctime>
#include <fstream>

#include "common/io_task_runner.h"

namespace exactsplit {
namespace {

// Each epoch sends the history to its members, so it must not grow without limit.
constexpr size_t kMaxPlanCount = 200;

nlohmann::json describe_plan(const Plan& plan, nlohmann::json begin_seconds, nlohmann::json phase) {
  return {{"epoch", plan.get_epoch()},
          {"begin_seconds", std::move(begin_seconds)},
          {"phase", std::move(phase)},
          {"worker_count", plan.get_content().is_suspended() ? 0 : plan.get_member_count()},
          {"reason", plan.get_content().reason()}};
}

}  // namespace

void RunReport::begin_phase(const std::string& name, double elapsed_seconds) {
  if (name != get_phase()) phases_.push_back({name, get_seconds() - elapsed_seconds});
}

void RunReport::record_plan(const PlanPointer& plan) {
  plan_ = plan;
  if (has_plan() && plans_.back().at("epoch") >= plan->get_epoch()) return;
  if (plans_.size() == kMaxPlanCount) plans_.erase(kMaxPlanCount / 2);
  plans_.push_back(describe_plan(*plan, get_seconds(), get_phase()));
}

void RunReport::add_missing_plans(const std::function<PlanPointer(uint64_t)>& load_plan) {
  std::map<uint64_t, nlohmann::json> known_plans;
  for (const nlohmann::json& plan : plans_) known_plans[plan.at("epoch")] = plan;
  std::vector<nlohmann::json> plans(std::min<uint64_t>(get_epoch(), kMaxPlanCount));
  if (known_plans.size() >= plans.size()) return;
  IoTaskRunner().run_parallel(plans.size(), [&](size_t index) {
    const uint64_t epoch = index + 1 + (index < kMaxPlanCount / 2 ? 0 : get_epoch() - plans.size());
    if (const auto known_plan = known_plans.find(epoch); known_plan != known_plans.end()) {
      plans[index] = known_plan->second;
    } else if (const PlanPointer plan = load_plan(epoch)) {
      plans[index] = describe_plan(*plan, nullptr, nullptr);
    }
  });
  std::erase(plans, nullptr);
  plans_ = std::move(plans);
}

void RunReport::record_statistics(const wire::StepSummary& summary,
                                  const std::vector<wire::MemberStatistics>& members) {
  for (const wire::MemberStatistics& member : members)
    workers_[plan_->get_member(member.slot()).api_address()] = member;
  last_summary_ = summary;
  Phase& phase = phases_.back();
  phase.median_task_seconds += summary.median_task_seconds();
  phase.part_count += summary.part_count();
  phase.cached_part_count += summary.cached_part_count();
  phase.max_task_seconds += summary.max_task_seconds();
  for (int index = 0; index < std::ssize(kActivityNames); ++index) {
    phase.mean_seconds[index] += summary.mean_seconds().at(index);
    phase.max_seconds[index] += summary.max_seconds().at(index);
  }
}

Bytes RunReport::encode_history() const {
  const nlohmann::json history{{"seconds", get_seconds()}, {"phases", phases_}, {"plans", plans_}};
  return history.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void RunReport::adopt_earlier_history(ByteView bytes) {
  nlohmann::json history = nlohmann::json::parse(bytes);
  if (has_plan() && plans_[0].at("epoch") <= history.at("plans").at(0).at("epoch")) return;
  initial_seconds_ = history.at("seconds").get<double>() - stopwatch_.get_seconds();
  history.at("phases").get_to(phases_);
  plans_ = std::move(history.at("plans"));
  if (plan_) record_plan(plan_);  // The sender may have left before this epoch.
}

nlohmann::json RunReport::build_document(double total_seconds) const {
  nlohmann::json phases = nlohmann::json::array();
  uint64_t part_count = 0;
  uint64_t cached_part_count = 0;
  for (auto phase = phases_.begin(); phase != phases_.end(); ++phase) {
    part_count += phase->part_count;
    cached_part_count += phase->cached_part_count;
    const double end_seconds = phase + 1 == phases_.end() ? get_seconds() : phase[1].begin_seconds;
    nlohmann::json activities = nlohmann::json::object();
    for (size_t index = 0; index < kActivityNames.size(); ++index) {
      if (phase->max_seconds[index] <= 0) continue;
      activities[kActivityNames[index]] = {{"mean_seconds", phase->mean_seconds[index]},
                                           {"max_seconds", phase->max_seconds[index]}};
    }
    phases.push_back({{"name", phase->name},
                      {"seconds", end_seconds - phase->begin_seconds},
                      {"median_task_seconds", phase->median_task_seconds},
                      {"max_task_seconds", phase->max_task_seconds},
                      {"histograms", phase->part_count},
                      {"reused_histograms", phase->cached_part_count},
                      {"activities", activities}});
  }
  std::map<std::string, uint64_t> row_counts;
  for (const Slot slot : plan_ ? plan_->get_topology().get_members() : std::vector<Slot>()) {
    row_counts[plan_->get_member(slot).api_address()] = plan_->count_rows(slot);
  }
  nlohmann::json workers = nlohmann::json::array();
  uint64_t bytes_sent = 0;
  uint64_t input_bytes_read = 0;
  uint64_t input_request_count = 0;
  uint64_t block_bytes_read = 0;
  uint64_t block_bytes_written = 0;
  uint64_t block_bytes_sent = 0;
  uint64_t peak_memory_bytes = 0;
  for (const auto& [address, worker] : workers_) {
    bytes_sent += worker.bytes_sent();
    input_bytes_read += worker.input_bytes_read();
    input_request_count += worker.input_request_count();
    block_bytes_read += worker.block_bytes_read();
    block_bytes_written += worker.block_bytes_written();
    block_bytes_sent += worker.block_bytes_sent();
    peak_memory_bytes = std::max(peak_memory_bytes, worker.peak_memory_bytes());
    workers.push_back({{"address", address},
                       {"row_count", row_counts[address]},
                       {"bytes_sent", worker.bytes_sent()},
                       {"messages_sent", worker.messages_sent()},
                       {"peer_count", worker.peer_count()},
                       {"peak_memory_bytes", worker.peak_memory_bytes()},
                       {"input_bytes_read", worker.input_bytes_read()},
                       {"input_request_count", worker.input_request_count()},
                       {"block_bytes_read", worker.block_bytes_read()},
                       {"block_bytes_written", worker.block_bytes_written()},
                       {"block_bytes_sent", worker.block_bytes_sent()},
                       {"input_wait_seconds", worker.input_wait_seconds()},
                       {"task_seconds", worker.task_seconds()},
                       {"stolen_task_seconds", worker.stolen_task_seconds()},
                       {"process_cpu_seconds", worker.process_cpu_seconds()}});
  }
  // Only the root knows `workers_`, which includes former members.
  return {{"worker_count", plan_ ? plan_->get_member_count() : 0},
          {"epochs", get_epoch()},
          {"total_seconds", total_seconds},
          {"bytes_sent", std::max(bytes_sent, last_summary_.bytes_sent())},
          {"input_bytes_read", std::max(input_bytes_read, last_summary_.input_bytes_read())},
          {"input_request_count", std::max(input_request_count, last_summary_.input_request_count())},
          {"block_bytes_read", std::max(block_bytes_read, last_summary_.block_bytes_read())},
          {"block_bytes_written", std::max(block_bytes_written, last_summary_.block_bytes_written())},
          {"block_bytes_sent", std::max(block_bytes_sent, last_summary_.block_bytes_sent())},
          {"peak_memory_bytes", std::max(peak_memory_bytes, last_summary_.peak_memory_bytes())},
          {"histograms", part_count},
          {"reused_histograms", cached_part_count},
          {"phases", phases},
          {"plans", plans_},
          {"workers", workers}};
}

wire::MemberStatistics measure_process() {
  wire::MemberStatistics statistics;
  statistics.set_process_cpu_seconds(static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  // getrusage would include the peak of the process that started this one.
  std::ifstream status("/proc/self/status");
  constexpr std::string_view kField = "VmHWM:";
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(kField)) statistics.set_peak_memory_bytes(std::stoull(line.substr(kField.size())) * 1024);
  }
  return statistics;
}

}  // namespace exactsplit
