#include "render/html/report_page.h"

#include "render/html/sections.h"
#include "render/rule_text.h"

namespace exactsplit {
namespace {

constexpr const char* kStyleSheet = R"(
html { font: 14px/1.45 system-ui, sans-serif }
body { color: #1c2430; background: white; margin: 24px auto; padding: 0 24px; max-width: 1280px; print-color-adjust: exact }
h1 { font-size: 1.6rem; margin: 0 } h2 { font-size: 1.25rem; margin: 2rem 0 4px } h3 { font: inherit; margin: 1rem 0 0 }
p { color: #556070; margin: 4px 0 10px } a { color: #1d5fbf } nav a { margin-right: 16px }
h1, h2, h3, p, nav, li, dd, th, .name, .text { overflow-wrap: anywhere }
.verdict { background: #f3f6fa; border-left: 4px solid #1d5fbf; margin: 12px 0; padding: 8px 14px }
ul, dd { margin: 0 } dl { display: grid; grid-template-columns: auto 1fr; gap: 2px 16px } dt { color: #556070 }
table { border-collapse: collapse; font-size: 0.92rem; margin-top: 10px; font-variant-numeric: tabular-nums }
th, td { padding: 0.15em 0.6em; text-align: right; border-bottom: 1px solid #e6e9ee }
th { position: sticky; top: 0; background: #eef1f5; min-width: 6.6em } th:first-child { min-width: 2.6em }
th:first-child, td:first-child, .text, .tree :is(th, td) { text-align: left } .name { min-width: 6em } .text { min-width: 16em }
tr { scroll-margin-top: 30vh } tr:target, tr.policy { background: #fff3c4 }
small { display: block; font-size: 0.8em; line-height: 1.1; color: #3b4554 } .assigned { box-shadow: inset 0 0 0 1.5px }
.violation { color: #b3261e } .rule { width: 42% } table:has(.rule) th:nth-child(5n + 2) { text-align: left }
.tree { table-layout: fixed; width: 100%; font-size: 0.8rem } .tree i { color: #556070 }
.tree td { border: 1px solid white; padding: 0.1em 0.3em; vertical-align: top; overflow-wrap: anywhere }
.columns { display: flex; flex-wrap: wrap; gap: 0 32px; align-items: start }
.strategy { display: flex; flex-wrap: wrap; gap: 12px; align-items: start } .strategy div { flex: 1 1 14rem; max-width: 420px }
.chart { display: block; font-size: 11px } .chart path { fill: none; stroke-width: 2; stroke-linecap: round }
.chart .grid { stroke: #dde2e8; stroke-width: 1 } .chart .limit { stroke: #b3261e; stroke-width: 1; stroke-dasharray: 4 }
@page { size: A4; margin: 12mm; @bottom-right { content: counter(page) " / " counter(pages); font: 9px sans-serif } }
@media print {
  html { font-size: 9.5px } body { margin: 0; padding: 0 } nav { display: none } th { position: static }
  .strategy table, .text { font-size: 0.8rem } section, .tree div, table:not(.tree) tr { break-inside: avoid }
  h2, p { break-after: avoid }
}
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
<nav><a href="#tree">Tree</a> <a href="#leaves">Leaves</a> {2}</nav>
{3}{4}{5}{6}</body>
</html>
)";

}  // namespace

std::string render_report_page(const EvaluationView& evaluation, const std::vector<std::string>& input_paths) {
  const Settings& settings = evaluation.policy.settings;
  Markup links;
  if (evaluation.has_qini_curves()) links += format_markup(R"(<a href="#qini">Qini curves</a> )");
  for (size_t index = 0; index < settings.cutoffs.size() && !evaluation.has_sums(); ++index) {
    links += format_markup(R"(<a href="#cutoff-{}">Cutoff {}</a> )", index, format_name(settings.cutoffs[index].name));
  }
  return format_markup(kPage, format_name(settings.label.column), Markup{kStyleSheet}, links,
                       render_summary_sections(evaluation, input_paths), render_tree_sections(evaluation),
                       render_qini_section(evaluation), render_cutoff_sections(evaluation))
      .html;
}

}  // namespace exactsplit
