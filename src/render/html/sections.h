#pragma once

#include "render/evaluation_text.h"
#include "render/html/markup.h"

// The sections of the report. Their style sheet is in report_page.cc.
namespace exactsplit {

// The verdict, the input and settings, the values, the stability and the groups.
Markup render_summary_sections(const EvaluationView& evaluation, const std::vector<std::string>& input_paths);

// A diagram of the tree, each leaf's rule and evidence, and its uplift by treatment.
Markup render_tree_sections(const EvaluationView& evaluation);

// The Qini curves of the tree and the scores, if the policy has a treatment.
Markup render_qini_section(const EvaluationView& evaluation);

// The curves and the strategy table of each cutoff in each of its scopes.
Markup render_cutoff_sections(const EvaluationView& evaluation);

}  // namespace exactsplit
