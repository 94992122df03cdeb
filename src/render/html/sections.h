#pragma once

#include "render/evaluation_text.h"
#include "render/html/markup.h"

// The sections of the report. Their style sheet is in report_page.cc.
namespace exactsplit {

// A diagram of the tree, and a table of its rules with each leaf's uplift by treatment.
Markup render_tree_section(const EvaluationView& evaluation);

// The curves and the strategy table of each cutoff in each of its scopes.
Markup render_cutoff_sections(const EvaluationView& evaluation);

}  // namespace exactsplit
