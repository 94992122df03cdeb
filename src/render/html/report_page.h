#pragma once

#include <string>

#include "render/evaluation_text.h"

namespace exactsplit {

// Returns an HTML page without scripts or external resources. `evaluation` must have curves. Thread-safe.
std::string render_report_page(const EvaluationView& evaluation, const std::vector<std::string>& input_paths);

}  // namespace exactsplit
