#include "jobs/validation/placeholders.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <set>
#include <tuple>

#include "jobs/validation/constant_allocation.h"
#include "scoring/class_counts.h"

namespace exactsplit {
namespace {

// Of CellKind::kMissing, with the highest bit of the payload, so that its bin is not merged with that of missing cells.
constexpr CellKey kPlaceholderKey = CellKey{1} << (kCellKindShift - 1);

// Dates that are further apart do not belong to one experiment.
constexpr double kMaxGapYears = 10;
// Further outliers are real values, such as dates in another notation.
constexpr size_t kMaxPlaceholderCount = 4;

struct DatedKey {
  double year = 0;
  CellKey key = 0;
};

// Returns whether `bin` has treated rows, and either only one label or all control rows of `totals`. The latter does
// not suffice for 0, which may be an experiment that preceded a full rollout.
bool records_treatment_or_label(const KeyBin& bin, CountSpan totals) {
  const CountSpan counts = bin.counters;
  const uint64_t control_row_count = count_treatment_rows(counts, 0);
  if (control_row_count == count_rows(counts)) return false;
  if (count_positives(counts) == 0 || count_positives(counts) == count_rows(counts)) return true;
  return control_row_count == count_treatment_rows(totals, 0) && bin.first_key != compute_text_key("0");
}

// Splits the dates of `bins` at gaps of over kMaxGapYears, and returns the period with the most values.
std::vector<DatedKey> find_main_period(std::span<const KeyBin> bins) {
  std::vector<DatedKey> dates;
  for (const KeyBin& bin : bins) {
    if (const std::optional<double> year = find_key_year(bin.first_key)) dates.push_back({*year, bin.first_key});
  }
  std::ranges::stable_sort(dates, {}, &DatedKey::year);
  std::vector<std::vector<DatedKey>> periods;
  for (const DatedKey& date : dates) {
    if (periods.empty() || date.year - periods.back().back().year > kMaxGapYears) periods.emplace_back();
    periods.back().push_back(date);
  }
  if (periods.empty()) return {};
  // Placeholders may have as many values as a short experiment.
  return std::ranges::max(periods, {}, [](const std::vector<DatedKey>& period) {
    return std::tuple(std::max(period.size(), kMaxPlaceholderCount), is_recent_year(period.back().year), period.size());
  });
}

// Returns the most frequent keys outside the main period, if `bins` are those of dates.
std::set<CellKey> find_date_placeholders(std::span<const KeyBin> bins, CountSpan totals) {
  constexpr size_t kMinDatesPerOutlier = 3;
  constexpr double kMinDateNumber = 1e5;  // A year or a day number may also be the number of a batch.
  const std::vector<DatedKey> period = find_main_period(bins);
  if (period.empty()) return {};
  const DatedKey& last_date = period.back();
  const CellKind kind = get_cell_kind(last_date.key);
  if (period.size() == 1 && !is_recent_year(last_date.year) && kind == CellKind::kTime) return {last_date.key};
  std::vector<const KeyBin*> outliers;
  for (const KeyBin& bin : bins) {
    if (std::ranges::count(period, bin.first_key, &DatedKey::key) == 0) outliers.push_back(&bin);
  }
  const bool has_dates = period.size() >= kMinDatesPerOutlier * outliers.size() &&
                         (kind != CellKind::kNumber || decode_number_key(last_date.key) >= kMinDateNumber);
  const bool may_have_dates = period.size() >= outliers.size() && is_recent_year(last_date.year);
  std::ranges::stable_sort(outliers, std::greater(), [](const KeyBin* bin) { return count_rows(bin->counters); });
  outliers.resize(std::min(outliers.size(), kMaxPlaceholderCount));
  std::set<CellKey> keys;
  for (const KeyBin* bin : outliers) {
    const bool is_distant_time = kind == CellKind::kTime && get_cell_kind(bin->first_key) == kind;
    if (has_dates || is_distant_time || (may_have_dates && records_treatment_or_label(*bin, totals)))
      keys.insert(bin->first_key);
  }
  return keys;
}

// Returns the extreme numbers that are outside the scale of the others. Such a number may also be a
// real wave or day, so its rows must show that it is a placeholder.
std::set<CellKey> find_number_placeholders(std::span<const KeyBin> bins, CountSpan totals) {
  constexpr double kMinOutlierRatio = 50;
  constexpr double kMinFieldMaximum = 99;
  bins = std::ranges::equal_range(bins, CellKind::kNumber, {},
                                  [](const KeyBin& bin) { return get_cell_kind(bin.first_key); });
  std::set<CellKey> keys;
  for (size_t index = 0; index < bins.size(); ++index) {
    const double number = decode_number_key(bins[index].first_key);
    const double previous_number = index == 0 ? 0 : decode_number_key(bins[index - 1].first_key);
    const bool is_low = number <= 0 && index < kMaxPlaceholderCount;
    const bool is_field_maximum =
        number >= kMinFieldMaximum && number + 1 == std::pow(10, std::round(std::log10(number)));
    const bool is_high = is_field_maximum ? index + kMaxPlaceholderCount >= bins.size()
                                          : index > 0 && index + 1 == bins.size() && previous_number > 0 &&
                                                number >= kMinOutlierRatio * previous_number;
    if ((is_low || is_high) && records_treatment_or_label(bins[index], totals)) keys.insert(bins[index].first_key);
  }
  return keys;
}

}  // namespace

CellKey normalize_placeholder(CellKey key) {
  // Among the names of waves, only their meaning distinguishes these from a name such as "pilot".
  static const std::array keys = {compute_text_key("never"), compute_text_key("Never"), compute_text_key("NEVER"),
                                  compute_text_key("-")};
  return std::ranges::count(keys, key) > 0 ? kPlaceholderKey : key;
}

void remove_placeholder_bins(std::vector<KeyBin>& bins) {
  constexpr uint64_t kMinRowsPerMissingCell = 100;
  if (bins.empty()) return;
  const ClassCounts totals = sum_bins(bins);
  const auto is_missing = [](const KeyBin& bin) { return get_cell_kind(bin.first_key) == CellKind::kMissing; };
  const auto exempts_column = [&](const KeyBin& bin) {
    return is_missing(bin) && bin.first_key != kPlaceholderKey &&
           kMinRowsPerMissingCell * count_rows(bin.counters) > count_rows(totals);
  };
  if (std::ranges::any_of(bins, exempts_column)) return bins.clear();
  std::erase_if(bins, is_missing);
  std::set<CellKey> keys = find_date_placeholders(bins, totals);
  keys.merge(find_number_placeholders(bins, totals));
  std::erase_if(bins, [&](const KeyBin& bin) { return keys.contains(bin.first_key); });
}

}  // namespace exactsplit
