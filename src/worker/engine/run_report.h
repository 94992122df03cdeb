#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "common/stopwatch.h"
#include "protocol/membership/plan.h"

namespace exactsplit {

// Collects what one member observes of a job. The root's report is stored with the outcome. Not thread-safe.
class RunReport {
 public:
  // Ends the current phase. Consecutive phases with one name are reported as one.
  void begin_phase(const std::string& name);
  [[nodiscard]] const std::string& get_phase() const { return phases_.back().name; }

  void record_plan(const PlanPointer& plan);
  // Takes the cumulative statistics of the current plan's members at the end of a step.
  void record_statistics(const std::vector<wire::MemberStatistics>& members);

  // Returns the document that docs/architecture.md describes. `total_seconds` is the time since submission.
  [[nodiscard]] nlohmann::json build_document(double total_seconds) const;

 private:
  struct Phase {
    std::string name;
    double begin_seconds = 0;
    double median_task_seconds = 0;
    double max_task_seconds = 0;
  };

  Stopwatch stopwatch_;
  std::vector<Phase> phases_{{.name = "inventory"}};
  PlanPointer plan_;
  nlohmann::json plans_ = nlohmann::json::array();
  std::map<std::string, wire::MemberStatistics> workers_;  // By API address.
};

// Returns this process's peak resident memory and CPU time.
wire::MemberStatistics measure_process();

}  // namespace exactsplit
