#include "render/html/report_page.h"

#include <nlohmann/json.hpp>

#include "render/html/sections.h"
#include "render/rule_text.h"

namespace exactsplit {
namespace {

constexpr const char* kStyleSheet = R"(
body { font: 14px/1.45 system-ui, sans-serif; color: #1c2430; background: white; margin: 24px auto; padding: 0 24px;
  max-width: 1280px; print-color-adjust: exact }
h1 { font-size: 22px; margin: 0 } h2 { font-size: 17px; margin: 26px 0 4px }
p { color: #556070; margin: 4px 0 10px; overflow-wrap: anywhere } a { color: #1d5fbf } nav a { margin-right: 16px }
table { border-collapse: collapse; font-size: 13px; margin-top: 10px; font-variant-numeric: tabular-nums }
th, td { padding: 2px 8px; text-align: right; white-space: nowrap; border-bottom: 1px solid #e6e9ee }
th { position: sticky; top: 0; background: #eef1f5 } th:first-child, td:first-child { text-align: left }
tr { scroll-margin-top: 30vh } tr:target, tr.policy { background: #fff3c4 }
small { display: block; font-size: 10px; line-height: 1.1; color: #3b4554 }
.rule { padding-left: calc(var(--depth) * 14px + 8px);
  background: repeating-linear-gradient(90deg, #0000 0 11px, #c9d0da 11px 12px, #0000 12px 14px) no-repeat;
  background-size: calc(var(--depth) * 14px) 100% }
.treatment { padding: 1px 6px; border-radius: 3px; color: #1c2430; white-space: nowrap }
.violation { color: #b3261e; font-weight: 600 }
summary { cursor: pointer; padding: 3px 0 } details { border-bottom: 1px solid #e6e9ee }
details > div { display: flex; flex-wrap: wrap; gap: 0 24px; align-items: start; margin-bottom: 16px }
svg { display: block; font-size: 11px } .tree rect { stroke: white } .tree text { pointer-events: none }
.chart path { fill: none; stroke-width: 2; stroke-linecap: round }
)";

constexpr char kPage[] = R"(<!DOCTYPE html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>Policy report: {0}</title>
<style>{1}</style>
</head>
<body>
<h1>Policy report: {0}</h1>
<p>Policy {2}, trained on {3} rows.<br>All figures count {4}.</p>
<nav><a href="#tree">Tree</a> {5}</nav>
<table>{6}</table>
{7}{8}</body>
</html>
)";

}  // namespace

std::string render_report_page(const EvaluationView& evaluation) {
  const Settings& settings = evaluation.policy.settings;
  Markup links;
  for (size_t index = 0; index < settings.cutoffs.size(); ++index) {
    links += format_markup(R"(<a href="#cutoff-{}">Cutoff {}</a> )", index, format_name(settings.cutoffs[index].name));
  }
  Markup value_rows;
  for (const auto& row : build_value_table(evaluation)) {
    value_rows += format_markup("<tr>{}</tr>\n", render_cells(value_rows.html.empty() ? "th" : "td", row));
  }
  return format_markup(kPage, format_name(settings.label.column), Markup{kStyleSheet},
                       evaluation.result.value("policy", ""), evaluation.policy.row_count,
                       describe_evaluated_rows(evaluation), links, value_rows, render_tree_section(evaluation),
                       render_cutoff_sections(evaluation))
      .html;
}

}  // namespace exactsplit
