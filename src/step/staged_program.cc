#include "step/staged_program.h"

namespace exactsplit {

std::unique_ptr<Step> StagedProgram::create_step() {
  for (; !remaining_stages_.empty(); remaining_stages_.pop_front()) {
    if (std::unique_ptr<Step> step = remaining_stages_.front().create()) return step;
  }
  return nullptr;
}

void StagedProgram::apply_decision(const ResultEntries& decision) {
  const Stage& stage = remaining_stages_.at(0);
  stage.apply(decision);
  if (!stage.is_repeated) remaining_stages_.pop_front();
}

void StagedProgram::add_stage(StepFactory create, DecisionHandler apply) {
  remaining_stages_.push_back({std::move(create), std::move(apply), false});
}

void StagedProgram::add_repeated_stage(StepFactory create, DecisionHandler apply) {
  remaining_stages_.push_back({std::move(create), std::move(apply), true});
}

}  // namespace exactsplit
