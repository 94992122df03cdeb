#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "step/step.h"

namespace exactsplit {

// A program that is a fixed sequence of stages, which the constructor of a subclass adds.
class StagedProgram : public JobProgram {
 public:
  std::unique_ptr<Step> create_step() final;
  void apply_decision(const ResultEntries& decision) final;

 protected:
  using StepFactory = std::function<std::unique_ptr<Step>()>;
  using DecisionHandler = std::function<void(const ResultEntries&)>;

  // Adds a stage of one step, which is skipped if `create` returns null.
  void add_stage(StepFactory create, DecisionHandler apply);
  // Adds a stage that repeats until `create` returns null.
  void add_repeated_stage(StepFactory create, DecisionHandler apply);

 private:
  struct Stage {
    StepFactory create;
    DecisionHandler apply;
    bool is_repeated = false;
  };

  std::deque<Stage> remaining_stages_;
};

}  // namespace exactsplit
