#include "render/policy_sql.h"

#include <fmt/ranges.h>
#include <strings.h>

#include <algorithm>
#include <functional>
#include <map>
#include <ranges>
#include <set>

#include "common/canonical_json.h"
#include "model/category_spelling.h"
#include "model/constraint_settings.h"
#include "model/null_tokens.h"
#include "model/text.h"
#include "render/output_columns.h"
#include "render/sql_category_check.h"
#include "render/sql_dialect.h"

namespace exactsplit {
namespace {

// Converts the cells of one source. Derived columns precede the source's, because DuckDB renames the second of two
// columns with one name, except in the outermost SELECT. A conversion may raise an error, so the filter precedes all
// but its own. DuckDB moves a WHERE that can itself raise an error above the conversions, so the filter is a column.
// Without the innermost fence, PostgreSQL would fold the casts of a view's constant even in branches that no row takes.
constexpr std::string_view kValuesFormat = R"(  SELECT
{conversions}    source.*
  FROM (SELECT
    {filter} AS exactsplit_is_kept,
    *
  FROM (SELECT
{filter_conversions}    source.*
    FROM (SELECT {row_column}source.* FROM {relation} AS source{fence}) AS source{fence}) AS source) AS source
  WHERE exactsplit_is_kept{fence})";

// DuckDB inlines a reference to a column of the same SELECT, so each step of the spelling check has its own. A table
// may be a stream that can be read only once, so the rows are materialized if a check of drift reads them.
constexpr std::string_view kQueryFormat = R"(WITH exactsplit_values AS (
{values}
), exactsplit_spellings AS (
  SELECT
{folded_spellings}    *
  FROM exactsplit_values{fence}
), exactsplit_aliases AS (
  SELECT
{spelling_aliases}    *
  FROM exactsplit_spellings{fence}
), exactsplit_rows_0 AS (
  SELECT
    {tree} AS exactsplit_leaf,
    *
  FROM exactsplit_aliases{fence}
){joined_levels}, exactsplit_routed_rows AS {materialization}(
  {select_all}FROM exactsplit_rows_{joined_level_count}
), exactsplit_leaves ({leaf_columns}) AS (
  VALUES
    {leaf_rows}
), exactsplit_decisions AS (
  SELECT
{decisions}    {own_columns}
  FROM {decided_rows}{check}
)
SELECT * FROM exactsplit_decisions{input_check}
)";

// Moves each row of a split node to its child. Only DuckDB has joined levels.
constexpr std::string_view kJoinedLevelFormat = R"(, exactsplit_rows_{next_index} AS (
  SELECT r.* REPLACE (coalesce(2 * s.id + if(coalesce(CASE s.test{tests}
    END, s.missing_goes_left), 0, 1), r.exactsplit_leaf) AS exactsplit_leaf)
  FROM exactsplit_rows_{index} AS r LEFT JOIN (VALUES
    {splits}
  ) AS s ({key_columns}, test, threshold, missing_goes_left, category, folded_category, category_alias,
    refuses_missing, refuses_tokens) ON s.id = r.exactsplit_leaf{stratum_match}
))";

constexpr std::string_view kSpellingCheckFormat = R"(CASE WHEN {cell} = {category} THEN {cell}
      WHEN {is_variant}
      THEN {error}{null_check}
      ELSE {cell} END)";
constexpr std::string_view kSpellingMessageFormat =
    R"('column ', {name}, ' has the value "', {cell}, '", but the policy spells its category "', {category},
        '"; spell the values as in training, {remedy}')";

constexpr std::string_view kNullCheckFormat = "\n      WHEN {}\n      THEN {}";
constexpr std::string_view kNullMessageFormat =
    R"('column ', {name}, ' has the value "', {cell}, '", but the policy decides differently for another ',
        'spelling of null; spell the values as in training, or export with --distinct-spellings')";

// For DuckDB. A table may have been read from partition directories, which spell the missing stratum as nan.
constexpr std::string_view kStratumCheckFormat = R"(
    ELSE if({folded_cell} IN ({folded_strata}) OR CASE TRY_CAST({cell} AS DOUBLE)
        WHEN DOUBLE 'nan' THEN '' WHEN DOUBLE 'inf' THEN 'infinity' WHEN DOUBLE '-inf' THEN '-infinity' END IN ({folded_strata}),
      error(concat('column ', {name}, ' has the value "', {cell}, '", but the policy spells that stratum differently; ',
        'spell the values as in training, or export with --distinct-spellings')),
      {unknown_stratum}))";

constexpr std::string_view kUnknownStratumMessageFormat =
    R"('column ', {name}, ' has the value "', {cell}, '", which is no stratum of the policy')";

SqlCategory format_category_constants(const PolicySplit& split, const Settings& settings, const SqlDialect& dialect) {
  const std::string category = split.category.value_or("");
  const CategorySpelling spelling(category, settings.get_type(split.feature).kind);
  const AmbiguousNulls nulls = find_ambiguous_nulls(split);
  return {category,
          dialect.format_text(category),
          dialect.format_text(spelling.folded_text),
          dialect.format_text(spelling.alias),
          fmt::to_string(nulls.includes_missing_cells),
          fmt::to_string(nulls.includes_null_tokens)};
}

// SQL matches names without regard to ASCII case, so it could read the wrong one of "Age" and "age".
void check_name_is_distinct(const std::string& name, const Settings& settings) {
  const auto check_other_name = [&name](const std::string& other_name) {
    if (name != other_name && strcasecmp(name.c_str(), other_name.c_str()) == 0) {
      throw_refused("cannot export SQL: the columns {:?} and {:?} differ only in case; rename one", name, other_name);
    }
  };
  std::ranges::for_each(settings.features, check_other_name);
  std::ranges::for_each(settings.cutoffs, check_other_name, &CutoffSettings::score);
  std::ranges::for_each(settings.filter, check_other_name, &FilterCondition::column);
  check_other_name(settings.label.column);
  if (const auto score = get_constraint_score(settings)) check_other_name(*score);
  if (const auto column = get_rate_column(settings)) check_other_name(*column);
  std::ranges::for_each(settings.list_summed_columns(), check_other_name);
  if (settings.treatment.column) check_other_name(*settings.treatment.column);
  if (settings.treatment.strata) check_other_name(*settings.treatment.strata);
}

std::string format_columns(const std::map<std::string, std::string>& expressions_by_name) {
  std::string text;
  for (const auto& [name, expression] : expressions_by_name) text += fmt::format("    {} AS {},\n", expression, name);
  return text;
}

// The top of the tree is a nested CASE. All that depends on the leaf is in a joined table, so a row costs O(depth).
class QueryBuilder {
 public:
  // The derived columns have the same names and types for each `source` of `input`.
  QueryBuilder(const Policy& policy, const SqlInput& input, const SqlSource& source, SqlChecks checks,
               const SqlDialect& dialect)
      : dialect_(dialect), policy_(policy), input_(input), source_(source), checks_spellings_(checks.checks_spellings) {
    for (const FilterCondition& condition : policy.settings.filter)
      check_name_is_distinct(condition.column, policy.settings);
    filter_ = dialect.format_filter(
        policy.settings,
        {std::bind_front(&QueryBuilder::add_conversion, this), std::bind_front(&QueryBuilder::add_expression, this)},
        source);
    filter_conversions_ = std::exchange(conversions_, {});
    for (const PolicyNode& node : policy.nodes) {
      if (node.split && is_interval(node.split->category.value_or(""))) interval_features_.insert(node.split->feature);
      if (node.split) continue;
      const uint32_t treatment = policy.allocation ? get_allocation(node).treatment : node.treatment;
      leaf_rows_[&node] = fmt::format("{}, {}", format_node_key(node), format_treatment(treatment));
    }
    append_trees();
    for (uint32_t depth = syntax_.nested_level_count; depth < kMaxTreeDepth; ++depth) add_joined_level(depth);
    if (has_strata()) add_decision("l.stratum", kStratumColumn);
    add_decision("CAST(l.id AS BIGINT)", kLeafColumn);
    add_treatment_decision();
    for (size_t index = 0; index < policy.settings.cutoffs.size(); ++index) add_cutoff(index);
    if (checks.checks_matches)
      drift_check_ = format_sql_category_check(
          dialect, policy, "exactsplit_routed_rows",
          has_strata() ? fmt::format("coalesce({}, '')", stratum_alias_) : "''",
          [this](const std::string& feature) { return add_conversion(feature, ColumnKind::kCategorical); });
    if (!checks.training_distributions.empty()) add_stability_check(checks.training_distributions);
  }

  [[nodiscard]] std::string format_values() const {
    return fmt::format(kValuesFormat, fmt::arg("conversions", format_columns(conversions_)),
                       fmt::arg("filter", filter_), fmt::arg("filter_conversions", format_columns(filter_conversions_)),
                       fmt::arg("relation", source_.relation), fmt::arg("row_column", syntax_.row_column),
                       fmt::arg("fence", syntax_.fence));
  }

  // `values` is the union of format_values() over all sources.
  [[nodiscard]] std::string format_query(std::string_view values) const {
    std::string derived_columns = "exactsplit_leaf, exactsplit_is_kept";
    for (const auto* columns : {&filter_conversions_, &conversions_, &folded_spellings_, &spelling_aliases_}) {
      for (const std::string& name : std::views::keys(*columns)) derived_columns += ", " + name;
    }
    const std::string tree = conversions_.empty() ? tree_
                                                  : fmt::format(fmt::runtime(syntax_.eager_format),
                                                                fmt::join(std::views::keys(conversions_), ", "), tree_);
    return fmt::format(
        kQueryFormat, fmt::arg("values", values), fmt::arg("folded_spellings", format_columns(folded_spellings_)),
        fmt::arg("spelling_aliases", format_columns(spelling_aliases_)),
        fmt::arg("input_check", input_.check.empty() ? "" : "\nWHERE " + input_.check), fmt::arg("tree", tree),
        fmt::arg("joined_levels", fmt::join(joined_levels_, "")), fmt::arg("joined_level_count", joined_levels_.size()),
        fmt::arg("leaf_columns", get_key_columns() + leaf_columns_), fmt::arg("decided_rows", format_decided_rows()),
        fmt::arg("leaf_rows", fmt::format("({})", fmt::join(std::views::values(leaf_rows_), "),\n    ("))),
        fmt::arg("materialization", drift_check_.empty() ? "" : syntax_.materialized), fmt::arg("fence", syntax_.fence),
        fmt::arg("select_all", syntax_.select_all),
        fmt::arg("check", drift_check_.empty() ? "" : "\n  WHERE " + drift_check_), fmt::arg("decisions", decisions_),
        fmt::arg("own_columns", fmt::format(fmt::runtime(syntax_.own_columns_format), derived_columns)));
  }

 private:
  [[nodiscard]] bool has_strata() const { return policy_.settings.treatment.strata.has_value(); }

  // The columns that identify a node in a joined table, and their values.
  [[nodiscard]] std::string get_key_columns() const { return has_strata() ? "stratum, id" : "id"; }
  [[nodiscard]] std::string format_node_key(const PolicyNode& node) const {
    return (node.stratum ? dialect_.format_text(*node.stratum) + ", " : "") + std::to_string(node.id);
  }

  [[nodiscard]] std::string format_stratum_match(std::string_view table) const {
    return has_strata() ? fmt::format(" AND {}.stratum = coalesce(r.{}, '')", table, stratum_alias_) : "";
  }

  [[nodiscard]] std::string format_decided_rows() const {
    return "exactsplit_routed_rows AS r LEFT JOIN exactsplit_leaves AS l ON l.id = r.exactsplit_leaf" +
           format_stratum_match("l");
  }

  // Returns the name of the derived column that holds `column` read as `kind`.
  std::string add_conversion(const std::string& column, ColumnKind kind) {
    std::string alias =
        dialect_.name_derived_column(column + (kind == ColumnKind::kNumeric ? " as number" : " as text"));
    if (!conversions_.contains(alias) && !filter_conversions_.contains(alias)) {
      check_name_is_distinct(column, policy_.settings);
      conversions_[alias] = dialect_.format_conversion(column, kind, create_cell_rules(policy_.settings, column));
    }
    return alias;
  }

  std::string add_expression(const std::string& name, const std::string& expression) {
    return conversions_.emplace(dialect_.name_derived_column(name), expression).first->first;
  }

  std::string format_number_comparison(const std::string& column, std::string_view comparison, double number) {
    return fmt::format("{} {} {}", add_conversion(column, ColumnKind::kNumeric), comparison,
                       dialect_.format_number(number));
  }

  // Returns the text of `column`, to be compared with operands.category.
  std::string format_checked_text(const std::string& column, const SqlCategory& operands) {
    std::string cell = add_conversion(column, ColumnKind::kCategorical);
    const TypeKind type = policy_.settings.get_type(column).kind;
    const std::string name = dialect_.format_text(column);
    const auto format_check = [&](std::string_view is_variant, std::string_view remedy, std::string_view null_check) {
      const std::string message = fmt::format(kSpellingMessageFormat, fmt::arg("name", name), fmt::arg("cell", cell),
                                              fmt::arg("category", operands.category), fmt::arg("remedy", remedy));
      return fmt::format(kSpellingCheckFormat, fmt::arg("cell", cell), fmt::arg("category", operands.category),
                         fmt::arg("is_variant", is_variant),
                         fmt::arg("error", dialect_.format_error(message, syntax_.text_type)),
                         fmt::arg("null_check", null_check));
    };
    if (!checks_spellings_) {
      // --distinct-spellings does not cover the bounds of an interval.
      if (type != TypeKind::kUndeclared || !interval_features_.contains(column)) return cell;
      return format_check(fmt::format("{} = {}", dialect_.format_shortened_interval(cell),
                                      dialect_.format_shortened_interval(operands.category)),
                          R"(or declare the column as "text" (--type))", "");
    }
    const std::string folded_cell = dialect_.name_derived_column(column + " as unified spelling");
    const std::string cell_alias = dialect_.name_derived_column(column + " as unified type");
    const auto [null_tokens, is_new] = null_tokens_.try_emplace(column);
    if (is_new) {
      folded_spellings_[folded_cell] = dialect_.format_folded_spelling(cell, type);
      spelling_aliases_[cell_alias] = dialect_.format_spelling_alias(folded_cell, type);
      null_tokens->second = dialect_.format_texts(list_unknown_null_tokens(policy_, column));
    }
    std::string null_check;
    if (operands.refuses_tokens != "false") {
      const std::string is_refused_token = fmt::format("{} AND {} IN ({})", operands.refuses_tokens, cell,
                                                       null_tokens->second.empty() ? "NULL" : null_tokens->second);
      const std::string message = fmt::format(kNullMessageFormat, fmt::arg("name", name), fmt::arg("cell", cell));
      null_check = fmt::format(kNullCheckFormat,
                               dialect_.format_if(cell + " IS NULL", operands.refuses_missing, is_refused_token),
                               dialect_.format_error(message, syntax_.text_type));
    }
    return format_check(dialect_.format_variant_test(folded_cell, cell_alias, operands, type),
                        type == TypeKind::kUndeclared ? "declare its type (--type), or export with --distinct-spellings"
                                                      : "or export with --distinct-spellings",
                        null_check);
  }

  [[nodiscard]] std::string format_treatment(std::optional<uint32_t> treatment) const {
    return treatment ? dialect_.format_text(policy_.settings.treatment.values[*treatment])
                     : fmt::format("CAST(NULL AS {})", syntax_.text_type);
  }

  // A row of an unknown stratum gets NULL, which joins no node, unless the input refuses it.
  void append_trees() {
    if (!has_strata()) return append_subtree(std::nullopt, 1);
    const std::string& column = *policy_.settings.treatment.strata;
    const TypeKind type = policy_.settings.get_type(column).kind;
    stratum_alias_ = add_conversion(column, ColumnKind::kCategorical);
    tree_ = fmt::format("CASE coalesce({}, '')", stratum_alias_);
    std::set<std::string> folded_strata;
    for (const PolicyNode* root : policy_.list_roots()) {
      tree_ += fmt::format("\n    WHEN {} THEN ", dialect_.format_text(*root->stratum));
      append_subtree(root->stratum, 1);
      folded_strata.insert(dialect_.format_text(CategorySpelling(*root->stratum, type).folded_text));
    }
    const std::string message = fmt::format(kUnknownStratumMessageFormat, fmt::arg("cell", stratum_alias_),
                                            fmt::arg("name", dialect_.format_text(column)));
    const std::string unknown_stratum = input_.refuses_unknown_strata || syntax_.refuses_unknown_strata
                                            ? dialect_.format_error(message, "INTEGER")
                                            : "NULL";
    if (checks_spellings_ && !syntax_.refuses_unknown_strata) {
      tree_ += fmt::format(
          kStratumCheckFormat, fmt::arg("cell", stratum_alias_), fmt::arg("name", dialect_.format_text(column)),
          fmt::arg("folded_cell", dialect_.format_folded_spelling(stratum_alias_, type)),
          fmt::arg("folded_strata", fmt::join(folded_strata, ", ")), fmt::arg("unknown_stratum", unknown_stratum));
    } else {
      tree_ += "\n    ELSE " + unknown_stratum;
    }
    tree_ += " END";
  }

  void append_subtree(const std::optional<std::string>& stratum, uint32_t node_id) {
    const std::optional<PolicySplit>& split = policy_.find_node(node_id, stratum)->split;
    if (!split || node_id >> syntax_.nested_level_count != 0) {
      tree_ += std::to_string(node_id);
      return;
    }
    // NULL fails every comparison, so the ELSE branch is the child that gets missing values.
    const bool tests_right = split->missing_goes_left;
    const std::string line_break = "\n" + std::string(4 + 2 * std::bit_width(node_id), ' ');
    tree_ += "CASE WHEN ";
    if (split->category) {
      const SqlCategory operands = format_category_constants(*split, policy_.settings, dialect_);
      tree_ += fmt::format("{} {} {}", format_checked_text(split->feature, operands), tests_right ? "!=" : "=",
                           operands.category);
    } else {
      tree_ += format_number_comparison(split->feature, tests_right ? ">" : "<=", split->threshold);
    }
    tree_ += line_break + "THEN ";
    append_subtree(stratum, 2 * node_id + (tests_right ? 1 : 0));
    tree_ += line_break + "ELSE ";
    append_subtree(stratum, 2 * node_id + (tests_right ? 0 : 1));
    tree_ += " END";
  }

  void add_joined_level(uint32_t depth) {
    std::map<std::string, size_t> test_indices;
    std::string tests;
    std::vector<std::string> splits;
    for (const PolicyNode& node : policy_.nodes) {
      if (node.id >> depth != 1 || !node.split) continue;
      const PolicySplit& split = *node.split;
      const std::string test = split.category ? format_checked_text(split.feature, {}) + " = s.category"
                                              : add_conversion(split.feature, ColumnKind::kNumeric) + " <= s.threshold";
      const auto [entry, is_new] = test_indices.emplace(test, test_indices.size());
      if (is_new) tests += fmt::format("\n      WHEN {} THEN {}", entry->second, test);
      const SqlCategory operands = format_category_constants(split, policy_.settings, dialect_);
      splits.push_back(fmt::format("({}, {}, {}, {}, {}, {}, {}, {}, {})", format_node_key(node), entry->second,
                                   dialect_.format_number(split.threshold), split.missing_goes_left, operands.category,
                                   operands.folded_category, operands.category_alias, operands.refuses_missing,
                                   operands.refuses_tokens));
    }
    if (splits.empty()) return;
    const size_t index = joined_levels_.size();
    joined_levels_.push_back(fmt::format(
        kJoinedLevelFormat, fmt::arg("index", index), fmt::arg("next_index", index + 1), fmt::arg("tests", tests),
        fmt::arg("key_columns", get_key_columns()), fmt::arg("stratum_match", format_stratum_match("s")),
        fmt::arg("splits", fmt::join(splits, ",\n    "))));
  }

  void add_decision(std::string_view expression, std::string_view column) {
    decisions_ += fmt::format("    {} AS {},\n", expression, dialect_.quote_identifier(column));
  }

  [[nodiscard]] const LeafAllocation& get_allocation(const PolicyNode& node) const {
    return policy_.allocation->leaves[&node - policy_.nodes.data()];
  }

  // A missing score fails the comparison, so its row gets the control.
  void add_treatment_decision() {
    const std::optional<std::string> score = get_constraint_score(policy_.settings);
    if (!score) return add_decision("l.treatment", kTreatmentColumn);
    leaf_columns_ += ", threshold";
    for (auto& [node, row] : leaf_rows_) {
      const std::optional<double> threshold = get_allocation(*node).threshold;
      row += ", " +
             (threshold ? dialect_.format_number(*threshold) : fmt::format("CAST(NULL AS {})", syntax_.number_type));
    }
    threshold_selection_ = fmt::format("r.{} {} l.threshold", add_conversion(*score, ColumnKind::kNumeric),
                                       policy_.settings.constraints->select == Selection::kAbove ? ">" : "<=");
    add_decision(fmt::format("CASE WHEN l.threshold IS NULL OR {} THEN l.treatment ELSE {} END", threshold_selection_,
                             format_treatment(0)),
                 kTreatmentColumn);
  }

  void add_cutoff(size_t index) {
    const CutoffSettings& settings = policy_.settings.cutoffs[index];
    leaf_columns_ += fmt::format(", selects_{0}, threshold_{0}, treatment_{0}", index);
    for (const PolicyCutoff& cutoff : policy_.cutoffs) {
      if (cutoff.name == settings.name) add_cutoff_values(cutoff, settings.scope);
    }
    const std::string selection = fmt::format(
        "l.selects_{0} AND coalesce(r.{1} {2} l.threshold_{0}, r.{1} IS NOT NULL)", index,
        add_conversion(settings.score, ColumnKind::kNumeric), settings.select == Selection::kAbove ? ">" : "<=");
    cutoff_selections_.push_back(selection);
    add_decision(has_strata() ? dialect_.format_if("l.id IS NULL", "NULL", selection) : selection,
                 get_cutoff_column(settings));
    if (settings.objective == Objective::kUplift) {
      add_decision(fmt::format("CASE WHEN {} THEN l.treatment_{} END", selection, index),
                   get_cutoff_treatment_column(settings));
    }
  }

  void add_cutoff_values(const PolicyCutoff& cutoff, Scope scope) {
    const std::string values =
        fmt::format(", {}, {}, {}", cutoff.status == CutoffStatus::kSelected,
                    cutoff.threshold ? dialect_.format_number(*cutoff.threshold) : std::string(syntax_.null_number),
                    format_treatment(cutoff.treatment));
    if (scope == Scope::kLeaf) {
      leaf_rows_.at(policy_.find_node(cutoff.node, cutoff.stratum)) += values;
      return;
    }
    for (auto& [node, row] : leaf_rows_) {
      if (!cutoff.stratum || cutoff.stratum == node->stratum) row += values;
    }
  }

  // Each leaf gets its cell in the leaves' distribution, and the cell of its selected rows in the others.
  void add_stability_check(std::span<const DecisionDistribution> distributions) {
    if (distributions.size() == 1 && policy_.nodes.size() == policy_.list_roots().size()) return;
    SqlDriftCheck check(dialect_, distributions);
    std::map<std::optional<std::string>, size_t> leaf_counts;
    leaf_columns_ += ", cell_0";
    for (auto& [node, row] : leaf_rows_)
      row += fmt::format(", {}", check.get_first_cell(0, node->stratum) + leaf_counts[node->stratum]++);
    check.add_distribution("l.cell_0", "the leaves");
    for (size_t index = 1; index < distributions.size(); ++index) {
      const bool is_cutoff = index <= cutoff_selections_.size();
      leaf_columns_ += fmt::format(", cell_{}", index);
      for (auto& [node, row] : leaf_rows_) {
        const bool has_cell = is_cutoff || get_allocation(*node).threshold;
        row += has_cell ? fmt::format(", {}", check.get_first_cell(index, node->stratum)) : ", CAST(NULL AS INTEGER)";
      }
      const std::string& selection = is_cutoff ? cutoff_selections_[index - 1] : threshold_selection_;
      check.add_distribution(fmt::format("l.cell_{} + {}", index, dialect_.format_if(selection, "0", "1")),
                             is_cutoff ? "the selection of cutoff " + policy_.settings.cutoffs[index - 1].name
                                       : "the selection of the constraints");
    }
    drift_check_ = check.format_check(format_decided_rows(), drift_check_.empty() ? "true" : drift_check_);
  }

  const SqlDialect& dialect_;
  const SqlSyntax& syntax_ = dialect_.syntax;
  const Policy& policy_;
  const SqlInput& input_;
  const SqlSource& source_;
  bool checks_spellings_;
  std::set<std::string> interval_features_;         // Those with a split on an interval.
  std::map<std::string, std::string> conversions_;  // By the quoted name of the derived column.
  std::map<std::string, std::string> filter_conversions_;
  std::map<std::string, std::string> folded_spellings_;
  std::map<std::string, std::string> spelling_aliases_;
  std::map<std::string, std::string> null_tokens_;  // The IN list of each categorical feature.
  std::string stratum_alias_;
  std::string tree_;
  std::vector<std::string> joined_levels_;
  std::string filter_;
  std::string leaf_columns_ = ", treatment";            // After the key columns.
  std::map<const PolicyNode*, std::string> leaf_rows_;  // The key and the values of leaf_columns_.
  std::string decisions_;
  std::string threshold_selection_;
  std::vector<std::string> cutoff_selections_;
  std::string drift_check_;
};

}  // namespace

std::string render_policy_sql(const Policy& policy, const SqlInput& input, SqlChecks checks,
                              const SqlDialect& dialect) {
  const QueryBuilder builder(policy, input, input.sources.front(), checks, dialect);
  std::string values = builder.format_values();
  for (const SqlSource& source : input.sources | std::views::drop(1))
    values += "\n  UNION ALL BY NAME\n" + QueryBuilder(policy, input, source, checks, dialect).format_values();
  return builder.format_query(values);
}

}  // namespace exactsplit
