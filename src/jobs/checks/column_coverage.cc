#include "jobs/checks/column_coverage.h"

#include <algorithm>
#include <map>
#include <span>

#include "input/dataset.h"
#include "shard/row_classes.h"
#include "step/counter_step.h"

namespace exactsplit {
namespace {

Counters count_unreadable_files(const JobContext& context, const std::vector<RowRange>& file_rows,
                                const std::vector<std::string>& column_names, RowRange shard) {
  const std::shared_ptr<const RowClasses> classes = get_row_classes(context, shard);
  Counters counters(column_names.size());
  for (auto file = std::ranges::upper_bound(file_rows, shard.begin, {}, &RowRange::end);
       file != file_rows.end() && file->begin < shard.end; ++file) {
    const RowRange rows{std::max(file->begin, shard.begin), std::min(file->end, shard.end)};
    const bool has_counted_row = std::ranges::any_of(std::span(*classes).subspan(rows.begin - shard.begin, rows.size()),
                                                     [](uint8_t row_class) { return row_class != kFilteredRowClass; });
    std::map<std::string, size_t> counts_by_name;
    for (const ColumnDescription& column : context.dataset->describe_file(file->begin)) ++counts_by_name[column.name];
    for (size_t index = 0; index < column_names.size(); ++index) {
      const size_t count = counts_by_name[column_names[index]];
      if (count > 1 || (count == 0 && has_counted_row)) ++counters[index];
    }
  }
  return counters;
}

}  // namespace

std::unique_ptr<Step> create_column_coverage_step(const JobContext& context, std::vector<std::string> column_names,
                                                  ProgressRange progress) {
  return std::make_unique<CounterStep>("schema", progress,
                                       std::bind_front(count_unreadable_files, std::cref(context),
                                                       context.dataset->list_file_rows(), std::move(column_names)));
}

}  // namespace exactsplit
