#pragma once

#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "common/stopwatch.h"
#include "protocol/core/plan.h"
#include "protocol/core/step_summary.h"

namespace exactsplit {

// Collects what one member observes of a job. The saver's report is stored with the outcome. Not thread-safe.
class RunReport {
 public:
  // Ends the current phase, `elapsed_seconds` ago. Consecutive phases with one name are reported as one.
  void begin_phase(const std::string& name, double elapsed_seconds = 0);
  [[nodiscard]] const std::string& get_phase() const { return phases_.back().name; }

  [[nodiscard]] bool has_plan() const { return !plans_.empty(); }
  // Returns the last epoch in which this worker was a member, or 0.
  [[nodiscard]] uint64_t get_epoch() const { return plan_ ? plan_->get_epoch() : 0; }
  void record_plan(const PlanPointer& plan);
  // Takes the statistics at the end of a step. `members` is empty, or has those of the current plan's members.
  void record_statistics(const wire::StepSummary& summary, const std::vector<wire::MemberStatistics>& members);

  // A member that joins later takes the phases and plans from one that has been in an earlier epoch.
  [[nodiscard]] Bytes encode_history() const;
  void adopt_earlier_history(ByteView bytes);

  // Adds the plans whose members have all ended without passing on their history, without times and phases.
  // `load_plan` is called concurrently with their epochs, and may return null.
  void add_missing_plans(const std::function<PlanPointer(uint64_t)>& load_plan);

  // Returns the document that docs/run-report.md describes. `total_seconds` is the time since submission.
  [[nodiscard]] nlohmann::json build_document(double total_seconds) const;

 private:
  struct Phase {
    std::string name;
    double begin_seconds = 0;
    double median_task_seconds = 0;
    double max_task_seconds = 0;
    std::array<double, kActivityNames.size()> mean_seconds{};
    std::array<double, kActivityNames.size()> max_seconds{};
    uint64_t part_count = 0;
    uint64_t cached_part_count = 0;

    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Phase, name, begin_seconds, median_task_seconds, max_task_seconds, mean_seconds,
                                   max_seconds, part_count, cached_part_count)
  };

  [[nodiscard]] double get_seconds() const { return initial_seconds_ + stopwatch_.get_seconds(); }

  Stopwatch stopwatch_;
  double initial_seconds_ = 0;
  std::vector<Phase> phases_{{.name = "inventory"}};
  wire::StepSummary last_summary_;
  PlanPointer plan_;
  nlohmann::json plans_ = nlohmann::json::array();
  std::map<std::string, wire::MemberStatistics> workers_;  // By API address.
};

// Returns this process's peak resident memory and CPU time.
wire::MemberStatistics measure_process();

}  // namespace exactsplit
