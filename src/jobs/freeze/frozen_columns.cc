#include "jobs/freeze/frozen_columns.h"

#include <algorithm>

#include "cache/cache.h"
#include "input/dataset.h"
#include "model/job.h"
#include "model/manifest_encoding.h"

namespace exactsplit {
namespace {

constexpr uint64_t kMinCellCount = uint64_t{1} << 24;
// Of an encoded manifest, which travels as one decision and is decoded before its memory is reserved.
constexpr uint64_t kMaxManifestBytes = 32 * kMebibyte;
constexpr uint64_t kManifestCacheDivisor = 64;

std::vector<ResultDigest> list_column_digests(const JobContext& context, const ResultCache& results) {
  std::vector<ResultDigest> digests;
  digests.reserve(context.job->columns.size());
  for (const JobColumn& column : context.job->columns) {
    ByteWriter writer;
    writer.write_string("frozen column");
    writer.write_string(get_name(column.kind));
    writer.write_string(context.dataset->encode_column_rules(column.name, column.kind == ColumnKind::kCategorical));
    writer.write_varint(context.dataset->get_reader_version());
    writer.write_fixed(context.job->settings.format >= 2);
    writer.write_varint(context.job->max_bins);
    digests.push_back(results.compute_group_digest(writer.take_bytes()));
  }
  return digests;
}

}  // namespace

// Has one tile with one part, and an entry for each column. If the lookup fails, the tile reads nothing.
class FrozenColumns::LookupStep final : public Step {
 public:
  LookupStep(FrozenColumns& columns, double progress) : columns_(columns), progress_(progress) {}

  [[nodiscard]] StepLayout get_layout() const override {
    return {"edge lookup", {{.partial_bytes = 1, .is_stealable = false, .part_count = 1}}, progress_, progress_};
  }

  // All members of the earlier job have the columns, so only one sends them.
  TileLookup look_up_tile(const TileTask& /*task*/, bool is_owner) override {
    if (!is_owner) return {};
    TileLookup lookup;
    uint64_t size_bytes = 0;
    for (const ResultDigest& digest : columns_.column_digests_) {
      const std::optional<CachedResult> column = columns_.results_.find_result({digest}, ResultOrigin::kAnyJob);
      if (!column) return {};
      size_bytes += column->content.size();
      if (size_bytes > columns_.get_max_manifest_bytes()) return {};
      lookup.entries.emplace(lookup.entries.size(), column->content);
    }
    lookup.parts.insert(0);
    return lookup;
  }

  OtherJobWait check_other_jobs(std::span<const TileTask> /*tasks*/) override {
    const auto has_all_columns = [this](const auto& claim) {
      return std::ranges::all_of(columns_.column_digests_,
                                 [&](const ResultDigest& digest) { return claim->columns.contains(digest); });
    };
    return columns_.claim_.begin_lookup_round(
        [&](const ClaimList& claims) { return std::ranges::any_of(claims, has_all_columns); });
  }

  Bytes compute_partial(const TileTask& /*task*/, RowRange /*shard*/) override {
    columns_.renew_claim();
    return {};
  }

  Bytes merge_partials(const TileTask& /*task*/, std::span<const ByteView> /*partials*/) override { return {}; }
  TileResult finalize_tile(const TileTask& /*task*/, std::span<const ByteView> /*partials*/) override { return {}; }

 private:
  FrozenColumns& columns_;
  double progress_;
};

bool FrozenColumns::is_worthwhile(const JobContext& context) {
  return context.dataset->get_row_count() * context.job->columns.size() >= kMinCellCount;
}

FrozenColumns::FrozenColumns(const JobContext& context)
    : context_(context),
      results_(context),
      column_digests_(list_column_digests(context, results_)),
      claim_(context, {.columns = {column_digests_.begin(), column_digests_.end()}}) {}

std::unique_ptr<Step> FrozenColumns::create_lookup_step(double progress) {
  return results_.is_shared() ? std::make_unique<LookupStep>(*this, progress) : nullptr;
}

std::optional<Manifest> FrozenColumns::read_decision(const ResultEntries& decision) const {
  if (decision.size() != column_digests_.size()) return std::nullopt;
  std::vector<ManifestColumn> columns;
  columns.reserve(decision.size());
  for (const auto& [index, entry] : decision) columns.push_back(decode_manifest_column(entry));
  return create_manifest(std::move(columns));
}

uint64_t FrozenColumns::get_max_manifest_bytes() const {
  return std::min(kMaxManifestBytes, context_.cluster.cache_bytes / kManifestCacheDivisor);
}

void FrozenColumns::insert_manifest(const Manifest& manifest) const {
  if (!results_.is_shared()) return;
  ResultBatch batch;
  for (size_t index = 0; const JobColumn& column : context_.job->columns) {
    batch.content += encode_manifest_column(*manifest.find_column(column.name));
    if (batch.content.size() > get_max_manifest_bytes()) return;
    batch.end_result({column_digests_[index++]});
  }
  results_.insert_batch(batch);
}

}  // namespace exactsplit
