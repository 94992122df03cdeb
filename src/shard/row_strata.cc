#include "shard/row_strata.h"

#include <algorithm>
#include <array>
#include <map>
#include <mutex>
#include <ranges>

#include "cache/cache.h"
#include "input/dataset.h"
#include "model/job.h"
#include "shard/chunked_read.h"
#include "shard/row_classes.h"
#include "shard/shard_history.h"

namespace exactsplit {
namespace {

struct StrataChunk {
  std::vector<uint8_t> codes;  // By row, the index in `texts`. Meaningless with more than kMaxStratumCount texts.
  std::vector<std::string> texts;
  Bytes summary;
};

using StrataChunks = std::vector<StrataChunk>;

// Returns the codes of the texts that a StrataSummary keeps.
std::vector<uint32_t> list_summarized_codes(const TextColumn& column, std::span<const uint8_t> classes) {
  std::vector<uint8_t> has_rows(column.texts.size());
  for (size_t row = 0; row < classes.size(); ++row) {
    if (classes[row] != kFilteredRowClass) has_rows[column.codes[row]] = 1;
  }
  std::vector<uint32_t> codes;
  for (uint32_t code = 0; code < has_rows.size(); ++code) {
    if (has_rows[code] != 0) codes.push_back(code);
  }
  const size_t code_count = std::min<size_t>(codes.size(), kMaxStratumCount + 1);
  std::ranges::partial_sort(codes, codes.begin() + code_count, {},
                            [&](uint32_t code) { return std::string_view(column.texts[code]); });
  codes.resize(code_count);
  return codes;
}

StrataChunk create_chunk(const Settings& settings, const TextColumn& column, std::span<const uint8_t> classes) {
  StrataChunk chunk{.codes = std::vector<uint8_t>(classes.size())};
  StrataSummary summary{settings.get_class_count()};
  std::vector<uint8_t> chunk_codes(column.texts.size());
  std::vector<uint64_t*> code_counts(column.texts.size());
  for (const uint32_t code : list_summarized_codes(column, classes)) {
    chunk_codes[code] = static_cast<uint8_t>(chunk.texts.size());
    chunk.texts.push_back(column.texts[code]);
    code_counts[code] = summary.counts.try_emplace(column.texts[code], summary.class_count).first->second.data();
  }
  for (size_t row = 0; row < classes.size(); ++row) {
    const uint32_t code = column.codes[row];
    chunk.codes[row] = chunk_codes[code];
    if (classes[row] != kFilteredRowClass && code_counts[code] != nullptr) ++code_counts[code][classes[row]];
  }
  chunk.summary = summary.encode_summary();
  return chunk;
}

CacheKey create_strata_key(const JobContext& context, const RowIdentity& identity) {
  return {fmt::format("strata/{}/{}/{}", compute_class_rules_digest(context), identity.digest,
                      context.job->settings.treatment.strata.value())};
}

// Calls `consume` with each part of `rows` and its strata, which begin at `source_offset` in `source`.
void copy_strata(const StrataChunks& source, uint64_t source_offset, RowRange rows,
                 const std::function<void(RowRange, const TextColumn&)>& consume) {
  for (const StrataChunk& chunk : source) {
    const size_t skipped_count = std::min<size_t>(source_offset, chunk.codes.size());
    source_offset -= skipped_count;
    const auto codes = std::span(chunk.codes)
                           .subspan(skipped_count, std::min<size_t>(rows.size(), chunk.codes.size() - skipped_count));
    if (codes.empty()) continue;
    TextColumn column;
    column.codes.assign(codes.begin(), codes.end());
    column.texts = chunk.texts;
    if (column.texts.empty()) column.texts.emplace_back();  // Filtered rows have the code 0.
    consume({rows.begin, rows.begin + codes.size()}, column);
    rows.begin += codes.size();
  }
}

SizedObject<const StrataChunks> read_chunks(const JobContext& context, RowRange shard) {
  const Settings& settings = context.job->settings;
  const std::string& column_name = settings.treatment.strata.value();
  const std::shared_ptr<const RowClasses> classes = get_row_classes(context, shard);
  const auto select_classes = [&](RowRange rows) {
    return std::span(*classes).subspan(rows.begin - shard.begin, rows.size());
  };
  std::mutex mutex;
  std::map<RowRange, StrataChunk> chunks_by_rows;
  const auto add_chunk = [&](RowRange rows, const TextColumn& column) {
    StrataChunk chunk = create_chunk(settings, column, select_classes(rows));
    const std::lock_guard lock(mutex);
    chunks_by_rows.emplace(rows, std::move(chunk));
  };
  const RangeSet missing_rows = copy_overlapping_rows(context, shard, [&](const ShardOverlap& overlap) {
    const auto source = context.cache->find_object<const StrataChunks>(create_strata_key(context, *overlap.source));
    const auto has_codes = [](const StrataChunk& chunk) { return chunk.texts.size() <= kMaxStratumCount; };
    if (!source || !std::ranges::all_of(*source, has_codes)) return false;
    copy_strata(*source, overlap.source_offset, overlap.rows, add_chunk);
    return true;
  });
  for (const RowRange range : missing_rows.get_ranges()) {
    read_in_chunks(context, {&column_name, 1}, range, [&](RowRange rows) {
      add_chunk(rows, context.dataset->read_texts(column_name, rows, ignore_filtered_rows(select_classes(rows))));
    });
  }
  const auto chunks = std::make_shared<StrataChunks>();
  for (auto& [rows, chunk] : chunks_by_rows) chunks->push_back(std::move(chunk));
  uint64_t size_bytes = shard.size();
  for (const StrataChunk& chunk : *chunks) size_bytes += 2 * chunk.summary.size() + std::span(chunk.texts).size_bytes();
  return {chunks, size_bytes};
}

std::shared_ptr<const StrataChunks> get_chunks(const JobContext& context, RowRange shard) {
  const CacheKey key = create_strata_key(context, *context.dataset->identify_rows(shard));
  return context.cache->find_or_create_object<const StrataChunks>(key, [&] { return read_chunks(context, shard); });
}

}  // namespace

Bytes StrataSummary::encode_summary() const {
  ByteWriter writer;
  for (const auto& [text, class_counts] : counts | std::views::take(kMaxStratumCount + 1)) {
    writer.write_string(text);
    for (const uint64_t count : class_counts) writer.write_varint(count);
  }
  return writer.take_bytes();
}

void StrataSummary::add_encoded_summary(ByteView encoded) {
  for (ByteReader reader(encoded); !reader.is_at_end();) {
    ClassCounts& class_counts = counts.try_emplace(std::string(reader.read_string()), class_count).first->second;
    for (uint64_t& count : class_counts) count += reader.read_varint();
  }
}

Bytes summarize_row_strata(const JobContext& context, RowRange shard) {
  StrataSummary summary{context.job->settings.get_class_count()};
  const std::shared_ptr<const StrataChunks> chunks = get_chunks(context, shard);
  for (const StrataChunk& chunk : *chunks) summary.add_encoded_summary(chunk.summary);
  return summary.encode_summary();
}

std::vector<uint8_t> list_row_strata(const JobContext& context, RowRange shard, std::span<const std::string> texts) {
  const std::shared_ptr<const StrataChunks> chunks = get_chunks(context, shard);
  std::vector<uint8_t> row_strata(shard.size());
  auto output = row_strata.begin();
  for (const StrataChunk& chunk : *chunks) {
    std::array<uint8_t, kMaxStratumCount> indices{};
    for (size_t code = 0; code < chunk.texts.size(); ++code) {
      const auto match = std::ranges::equal_range(texts, chunk.texts[code]);
      if (match.empty()) {
        throw_internal("cannot route rows {} to {}: a stratum was not counted", shard.begin, shard.end - 1);
      }
      indices[code] = match.begin() - texts.begin();
    }
    output = std::ranges::transform(chunk.codes, output, [&](uint8_t code) { return indices[code]; }).out;
  }
  return row_strata;
}

}  // namespace exactsplit
