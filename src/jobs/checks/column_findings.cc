#include "jobs/checks/column_findings.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <tuple>
#include <vector>

#include "common/canonical_json.h"
#include "common/error.h"
#include "jobs/inspect/repeated_rows.h"
#include "scoring/randomization/advice.h"
#include "scoring/stratum.h"

namespace exactsplit {
namespace {

constexpr std::string_view kDeclarationAdvice =
    "pass --exclude COLUMN, or list it in treatment.after_columns when training";

// The attributes of a repeated customer repeat too, so the most probable identifier comes first.
std::pair<bool, double> compute_rank(const ColumnFindings& column) {
  return {column.has_fractions, column.rows_per_unit};
}

// An allocation that varies between values also makes their rows agree, but is reported as confounding.
bool has_units(const ColumnFindings& column) {
  return column.rows_per_unit > 0 && (column.is_randomization_unit || !column.is_confounded());
}

class FindingsText {
 public:
  FindingsText(const ColumnCheck& check, size_t required_count, std::span<const ColumnFindings> findings)
      : check_(check), required_count_(required_count), findings_(findings) {}

  [[nodiscard]] std::string describe_confounding() const {
    const std::vector<size_t> indices = select_columns(&ColumnFindings::is_confounded, [](const auto& column) {
      return std::pair(column.stratum_index, -column.excess);
    });
    if (indices.empty()) return "";
    const ColumnFindings& worst = findings_[indices.front()];
    const std::optional<std::string>& stratum = check_.strata.at(worst.stratum_index);
    return fmt::format(
        "cannot estimate uplift{}: treatment assignment depends on column {}, which also predicts the label, so it "
        "confounds the treatment{}\nif a column logs the probability of each row's treatment, pass --propensity "
        "COLUMN\n{}\n{} (--no-balance-check skips this check)\n",
        format_stratum_suffix(stratum), quote_column(indices.front()), describe_other_columns(indices),
        advise_declaration(indices, "was recorded after the treatment, or is a random identifier that selected it"),
        format_allocation_advice(stratum.has_value(), {worst.has_times, worst.range}));
  }

  [[nodiscard]] std::string describe_dependent_training_rows() const {
    const std::vector<size_t> indices = select_columns(has_units, compute_rank);
    if (indices.empty()) return "";
    return fmt::format(
        "cannot estimate uplift: {}, which share their treatment and have correlated outcomes, but every test assumes "
        "independent rows, so the tree would fit noise{}\nset treatment.subject_column to the column that identifies "
        "the customer or other unit, or keep one row for each\nif the rows are independent nevertheless, remove the "
        "column from treatment.check_columns\n",
        describe_repetition(check_.column_names[indices.front()], findings_[indices.front()].rows_per_unit),
        describe_other_columns(indices));
  }

  [[nodiscard]] std::string describe_dependent_rows() const {
    if (const std::vector<size_t> indices = select_columns(has_units, compute_rank); !indices.empty()) {
      return describe_units(
          indices, describe_repetition(check_.column_names[indices.front()], findings_[indices.front()].rows_per_unit),
          "pass --subject with the column that identifies the customer or other unit, and set treatment.subject_column "
          "when training; or keep one row for each");
    }
    const std::vector<size_t> indices = select_columns(
        [](const ColumnFindings& column) { return column.has_training_units && !column.is_confounded(); },
        compute_rank);
    if (indices.empty()) return "";
    return describe_units(
        indices,
        fmt::format("values of column {} have both evaluated rows and training rows", quote_column(indices[0])),
        "draw the holdout by customer or other unit, so that none is on both sides");
  }

 private:
  // Returns the indices of the matching columns, by ascending rank and then by name.
  [[nodiscard]] std::vector<size_t> select_columns(const auto& matches, const auto& get_rank) const {
    std::vector<size_t> indices;
    for (size_t index = 0; index < findings_.size(); ++index) {
      if (std::invoke(matches, findings_[index])) indices.push_back(index);
    }
    std::ranges::sort(indices, {}, [&](size_t index) {
      return std::pair(get_rank(findings_[index]), std::string_view(check_.column_names[index]));
    });
    return indices;
  }

  [[nodiscard]] std::string quote_column(size_t index) const { return quote_text(check_.column_names[index]); }

  [[nodiscard]] std::string list_columns(std::span<const size_t> indices) const {
    return fmt::to_string(
        fmt::join(indices | std::views::transform(std::bind_front(&FindingsText::quote_column, this)), ", "));
  }

  [[nodiscard]] std::string describe_other_columns(std::span<const size_t> indices) const {
    return indices.size() == 1 ? "" : "; the same holds for " + list_columns(indices.subspan(1));
  }

  // No option skips a feature or a score.
  [[nodiscard]] std::string advise_declaration(std::vector<size_t> indices, std::string_view condition) const {
    const bool has_other_column = std::erase_if(indices, [this](size_t index) { return index >= required_count_; }) > 0;
    if (indices.empty()) return fmt::format("if such a column {}, {}", condition, kDeclarationAdvice);
    return fmt::format("if such a column {}, remove it from the job, which names {}{}", condition,
                       list_columns(indices),
                       has_other_column ? fmt::format("; for another, {}", kDeclarationAdvice) : "");
  }

  [[nodiscard]] std::string describe_units(const std::vector<size_t>& indices, std::string_view finding,
                                           std::string_view remedy) const {
    return fmt::format(
        "cannot estimate uplift: {}, which share their treatment and have correlated outcomes, but every interval "
        "assumes independent rows{}\n{}\n{}\nif the rows are independent nevertheless, pass --independent-rows\n",
        finding, describe_other_columns(indices), remedy, advise_declaration(indices, "records the treatment"));
  }

  const ColumnCheck& check_;
  size_t required_count_;
  std::span<const ColumnFindings> findings_;
};

// `message` is empty, or ends with a newline.
void refuse_findings(std::string message) {
  if (message.empty()) return;
  message.pop_back();
  throw_invalid_input("{}", message);
}

}  // namespace

void check_column_findings(const ColumnCheck& check, size_t required_count, std::span<const ColumnFindings> findings,
                           bool has_independent_rows) {
  const FindingsText text(check, required_count, findings);
  refuse_findings((has_independent_rows ? "" : text.describe_dependent_rows()) + text.describe_confounding());
}

void check_dependent_rows(const ColumnCheck& check, size_t required_count, std::span<const ColumnFindings> findings) {
  refuse_findings(FindingsText(check, required_count, findings).describe_dependent_rows());
}

void check_dependent_training_rows(const ColumnCheck& check, std::span<const ColumnFindings> findings) {
  refuse_findings(FindingsText(check, findings.size(), findings).describe_dependent_training_rows());
}

}  // namespace exactsplit
