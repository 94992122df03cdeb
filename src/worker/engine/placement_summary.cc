#include "worker/engine/placement_summary.h"

#include <algorithm>

#include "blocks/block_store.h"
#include "blocks/job_blocks.h"
#include "input/dataset.h"
#include "input/inventory/inventory.h"
#include "input/stripe_map.h"
#include "model/job.h"
#include "protocol/placement/grid_shape.h"
#include "shard/block_table.h"
#include "step/placement_parameters.h"
#include "step/program_traits.h"
#include "store/request_quota.h"
#include "worker/job_store/job_store.h"

namespace exactsplit {
namespace {

// A counter takes about half a byte, and realistic columns have half of the most bins.
constexpr double kTableBytesPerCounter = 0.27;
// Deeper nodes have too few rows to fill their histograms.
constexpr uint32_t kMaxCountedDepth = 10;

// Stripes are listed before a job's memory is admitted, so the plans of a larger input ignore them.
bool has_listable_stripes(const Dataset& dataset) {
  constexpr uint64_t kMaxRowCount = uint64_t{1} << 37;
  return dataset.get_row_count() <= kMaxRowCount;
}

double estimate_request_seconds(const Inventory& inventory) {
  constexpr uint64_t kRowGroupBytes = uint64_t{128} << 20;  // The default of parquet-java.
  uint64_t row_group_count = 0;
  for (const InputFile& file : inventory.files) row_group_count += 1 + file.size_bytes / kRowGroupBytes;
  return static_cast<double>(row_group_count) / get_configured_request_rate();
}

ColumnTagSet decode_column_tags(ByteView encoded) {
  ColumnTagSet tags;
  if (encoded.empty()) tags.set();
  for (ByteReader reader(encoded); !reader.is_at_end();) tags.set(reader.read_fixed<uint16_t>());
  return tags;
}

// Returns the groups whose blocks have all rows of `stripe`, which may be null.
ColumnGroupSet find_unpruned_groups(const BlockStore& blocks, const UnprunedStripe* stripe, const wire::JobSummary& job,
                                    const ColumnTagSet& tags) {
  if (stripe == nullptr || job.moves_blocks()) return {};
  if (!needs_complete_blocks(job)) return blocks.get_column_groups(stripe->digest, job.column_groups());
  for (const auto& [offsets, groups] : blocks.list_complete_groups(stripe->digest, job.column_groups(), tags)) {
    if (offsets.size() == stripe->row_count) return groups;
  }
  return {};
}

}  // namespace

Bytes encode_column_tags(const Job& job, const Dataset& dataset, const Manifest& manifest) {
  ByteWriter writer;
  for (const ManifestColumn* column : manifest.select_columns(job.columns))
    writer.write_fixed(describe_block_column(job, dataset, *column).tag);
  return writer.take_bytes();
}

void summarize_columns(const JobRecord& record, const Job& job, const Dataset& dataset, wire::JobSummary& summary) {
  const bool has_csv_file =
      std::ranges::any_of(dataset.get_inventory().files, [](const InputFile& file) { return file.csv.has_value(); });
  // HostCapacity recognizes CSV input by keeps_blocks without column_groups.
  summary.set_keeps_blocks(has_csv_file);
  const ProgramTraits& traits = get_program_traits(record.kind);
  if (!traits.grows_policy && !traits.moves_blocks) return;
  summary.set_requested_row_group_width(parse_row_group_width(record.parameters));
  // Freezing leaves the blocks with the members of their rows, and a holder would parse all columns of a CSV file.
  const bool is_by_rows = has_csv_file || !(summary.cites_manifest() || traits.moves_blocks);
  if (is_by_rows && summary.requested_row_group_width() == 0) return;
  std::string& group_sizes = *summary.mutable_column_groups();
  for (const JobColumn& column : job.columns) {
    const size_t group = dataset.get_column_group(column.name) % kMaxColumnGroupCount;
    group_sizes.resize(std::max(group_sizes.size(), group + 1));
    group_sizes[group] = static_cast<char>(std::min(static_cast<uint8_t>(group_sizes[group]) + 1, UINT8_MAX));
  }
  const uint32_t depth = job.settings.tree ? job.settings.tree->max_depth : TreeSettings().max_depth;
  const uint64_t leaf_count = uint64_t{1} << (std::clamp(depth, 1U, kMaxCountedDepth) - 1);
  const uint64_t counter_count = job.columns.size() * job.max_bins * leaf_count * job.settings.get_class_count();
  summary.set_table_bytes(static_cast<uint64_t>(kTableBytesPerCounter * static_cast<double>(counter_count)));
  if (dataset.is_remote()) summary.set_request_seconds(estimate_request_seconds(dataset.get_inventory()));
  summary.set_moves_blocks(traits.moves_blocks);
  summary.set_keeps_blocks(true);
}

std::shared_ptr<const std::vector<uint64_t>> list_stripe_bounds(const Dataset& dataset) {
  std::vector<uint64_t> bounds;
  if (!has_listable_stripes(dataset)) return std::make_shared<const std::vector<uint64_t>>();
  for (const RowRange stripe : dataset.get_stripes().split_rows({0, dataset.get_row_count()}))
    bounds.push_back(stripe.begin);
  return std::make_shared<const std::vector<uint64_t>>(std::move(bounds));
}

std::vector<uint32_t> list_surplus_groups(const Plan& plan, Slot slot) {
  const RowGroups& row_groups = plan.get_row_groups();
  std::vector<uint32_t> groups;
  for (uint32_t group = 0; group < plan.get_content().job().column_groups().size(); ++group) {
    if (row_groups.find_holder(slot, group).value_or(slot) != slot) groups.push_back(group);
  }
  std::ranges::stable_partition(groups,
                                [&](uint32_t group) { return row_groups.find_second_holder(slot, group) != slot; });
  return groups;
}

void announce_held_stripes(const Plan& plan, Slot slot, const Dataset& dataset, JobBlocks& blocks) {
  if (plan.get_row_groups().get_width() == 1) return;
  const StripeMap& stripes = dataset.get_stripes();
  const RangeSet rows = plan.list_row_group_rows(slot);
  for (const RowRange range : rows.get_ranges()) {
    for (const RowRange piece : stripes.split_rows(range)) {
      const RowRange stripe = stripes.find_stripe(piece.begin);
      blocks.announce_stripe(dataset.identify_rows(stripe)->digest);
      if (const UnprunedStripe* unpruned = stripes.find_unpruned_stripe(stripe))
        blocks.announce_stripe(unpruned->digest);
    }
  }
}

std::vector<StoredStripe> list_stored_stripes(const BlockStore& blocks, const Dataset& dataset,
                                              const wire::JobSummary& job, const RangeSet& rows) {
  if (!has_listable_stripes(dataset)) return {};
  const StripeMap& stripes = dataset.get_stripes();
  const ColumnTagSet tags = decode_column_tags(job.column_tags());
  std::vector<StoredStripe> stored;
  for (const RowRange range : rows.get_ranges()) {
    for (const RowRange piece : stripes.split_rows(range)) {
      const RowRange stripe = stripes.find_stripe(piece.begin);
      const std::string digest = dataset.identify_rows(stripe)->digest;
      const ColumnGroupSet unpruned_groups =
          find_unpruned_groups(blocks, stripes.find_unpruned_stripe(stripe), job, tags);
      if (!needs_complete_blocks(job)) {
        stored.push_back({piece, blocks.get_column_groups(digest, job.column_groups()) | unpruned_groups});
        continue;
      }
      RangeSet missing_rows(piece);
      for (const auto& [offsets, groups] : blocks.list_complete_groups(digest, job.column_groups(), tags)) {
        const RowRange part = piece.compute_intersection({stripe.begin + offsets.begin, stripe.begin + offsets.end});
        if (part.empty()) continue;
        stored.push_back({part, groups | unpruned_groups});
        missing_rows = missing_rows.compute_difference(RangeSet(part));
      }
      for (const RowRange part : missing_rows.get_ranges()) stored.push_back({part, unpruned_groups});
    }
  }
  return stored;
}

}  // namespace exactsplit
