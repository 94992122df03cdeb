#include "counting/statistic.h"

#include <utility>

#include "counting/count_statistic.h"
#include "counting/sum_statistic.h"

namespace exactsplit {

StatisticPointer create_statistic(const Settings& settings) {
  StatisticPointer counts = create_count_statistic(settings.get_class_count());
  if (!settings.sums) return counts;
  return create_sum_statistic(std::move(counts), settings.get_treatment_count(), settings.has_weights());
}

}  // namespace exactsplit
