#pragma once

#include "render/evaluation_text.h"

// The Qini curves of an evaluation, as text. Thread-safe.
namespace exactsplit {

// Returns "tree", or a text such as "risk, lowest first".
std::string describe_ranking(const nlohmann::json& curve);

// Returns each curve's area, and its gain at a few shares. Requires a policy with a treatment.
TextTable build_qini_table(const EvaluationView& evaluation);

}  // namespace exactsplit
