#pragma once

#include "protocol/membership/plan_builder.h"

namespace exactsplit {

inline PlanPointer create_plan_of_three_equal_shards() {
  PlanRequest request;
  request.job.set_row_count(300);
  for (Incarnation incarnation = 1; incarnation <= 3; ++incarnation) {
    request.candidates.push_back({{incarnation, fmt::format("host:{}", incarnation)}});
    *request.candidates.back().reply.mutable_readable_rows() = encode_range_set(RangeSet({0, 300}));
  }
  return build_plan(request).plan;
}

}  // namespace exactsplit
