#include "jobs/evaluate/row_moments.h"

#include <array>
#include <memory>

#include "jobs/train/leaf_sums.h"
#include "model/job.h"

namespace exactsplit {
namespace {

constexpr std::array kMomentMembers = {&RowMoments::weighted, &RowMoments::sampled, &RowMoments::mixed};

std::vector<uint32_t> read_sampling_weights(JobContext context, RowRange rows, std::span<const uint8_t> classes) {
  const auto job = std::make_shared<Job>();
  job->settings.sums = {.weight_column = context.job->settings.sums->weight_column};
  context.job = job;
  ChunkAmounts chunk = read_chunk_amounts(context, rows, classes);
  if (chunk.invalid.row_count > 0) throw_invalid_amounts(context, chunk.invalid);
  return std::move(chunk.weights);
}

}  // namespace

// Since k <= w, the limits on w and w y hold for all sums.
void RowMoments::add_row(RowTerms row) {
  weighted.add_row(row.weight, row.amount);
  sampled.add_row(row.sampling_weight, row.amount);
  const Int128 product = Int128{row.weight} * row.sampling_weight;
  mixed += {.weight = 1,
            .squared_weight = product,
            .amount = Int128{row.amount != 0},
            .cross_product = product * row.amount,
            .squared_amount = product * row.amount * row.amount};
}

RowMoments& RowMoments::operator+=(const RowMoments& other) {
  for (const auto member : kMomentMembers) this->*member += other.*member;
  return *this;
}

RowMoments& RowMoments::operator-=(const RowMoments& other) {
  for (const auto member : kMomentMembers) this->*member = this->*member - other.*member;
  return *this;
}

void accumulate_moments(const GroupMoments& group, GroupMoments& total) {
  total.resize(group.size());
  for (size_t treatment = 0; treatment < group.size(); ++treatment) total[treatment] += group[treatment];
}

Int128 sum_sampling_weights(const GroupMoments& group) {
  Int128 weight = 0;
  for (const RowMoments& moments : group) weight += moments.sampled.weight;
  return weight;
}

ChunkMoments::ChunkMoments(const JobContext& context, RowRange rows, std::span<const uint8_t> classes)
    : classes_(classes) {
  if (!context.job->settings.sums) return;
  chunk_ = read_chunk_amounts(context, rows, classes);
  const SumSettings& sums = *context.job->settings.sums;
  if (!sums.weight_column) return;
  sampling_weights_ = sums.propensity_column ? read_sampling_weights(context, rows, classes) : chunk_.weights;
}

uint64_t count_moment_counters(uint64_t group_count, uint32_t treatment_count) {
  return group_count * treatment_count * encode_moments(std::array{GroupMoments(1)}).size();
}

Counters encode_moments(std::span<const GroupMoments> groups) {
  Counters counters;
  for (const GroupMoments& group : groups) {
    for (const RowMoments& moments : group) {
      for (const auto member : kMomentMembers) append_sum_counters({&(moments.*member), 1}, counters);
    }
  }
  return counters;
}

std::vector<GroupMoments> decode_moments(std::span<const uint64_t> counters, uint32_t treatment_count) {
  const std::vector<SumVector> cells = read_node_sums(counters, kMomentMembers.size());
  std::vector<GroupMoments> groups(cells.size() / treatment_count);
  for (size_t index = 0; index < cells.size(); ++index)
    groups[index / treatment_count].push_back({cells[index][0], cells[index][1], cells[index][2]});
  return groups;
}

}  // namespace exactsplit
