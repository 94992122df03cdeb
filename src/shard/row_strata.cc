#include "shard/row_strata.h"

#include <algorithm>
#include <array>
#include <map>
#include <ranges>

#include "cache/cache.h"
#include "common/canonical_json.h"
#include "input/dataset.h"
#include "model/job.h"
#include "shard/piece_cache.h"
#include "shard/row_classes.h"

namespace exactsplit {
namespace {

constexpr size_t kMaxStratumBytes = size_t{16} << 10;

// Each row's value is its stratum's index among those of the piece's encoded StrataSummary. It is meaningless with more
// than kMaxStratumCount strata.
using StrataPieces = std::vector<PieceData>;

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

void check_stratum_length(const Job& job, std::string_view text) {
  if (text.size() <= kMaxStratumBytes || job.input.is_replay_before_release_07()) return;
  throw_invalid_input(
      "cannot validate the input: column {} of treatment.strata has a value of more than {} bytes; shorten its values",
      quote_text(job.settings.treatment.strata.value()), kMaxStratumBytes);
}

PieceData encode_strata(const Job& job, const TextColumn& column, std::span<const uint8_t> classes) {
  StrataSummary summary{job.settings.get_class_count()};
  std::vector<char> code_indices(column.texts.size());
  std::vector<uint64_t*> code_counts(column.texts.size());
  for (const uint32_t code : list_summarized_codes(column, classes)) {
    check_stratum_length(job, column.texts[code]);
    code_indices[code] = static_cast<char>(summary.counts.size());
    code_counts[code] = summary.counts.try_emplace(column.texts[code], summary.class_count).first->second.data();
  }
  Bytes indices(classes.size(), 0);
  for (size_t row = 0; row < classes.size(); ++row) {
    const uint32_t code = column.codes[row];
    indices[row] = code_indices[code];
    if (classes[row] != kFilteredRowClass && code_counts[code] != nullptr) ++code_counts[code][classes[row]];
  }
  return {std::move(indices), summary.encode_summary()};
}

std::shared_ptr<const StrataPieces> get_pieces(const JobContext& context, RowRange shard) {
  const Settings& settings = context.job->settings;
  const std::string& column_name = settings.treatment.strata.value();
  const std::string rules = fmt::format("{}/{:?}/", compute_class_rules_digest(context), column_name);
  const CacheKey key{fmt::format("strata/{}{}", rules, context.dataset->identify_rows(shard)->digest)};
  return context.cache->find_or_create_object<const StrataPieces>(key, [&]() -> SizedObject<const StrataPieces> {
    const std::shared_ptr<const RowClasses> shard_classes = get_row_classes(context, shard);
    const auto pieces = std::make_shared<const StrataPieces>(
        read_pieces(context, "piece_strata/" + rules, {&column_name, 1}, shard, [&](RowRange rows) {
          const auto classes = std::span(*shard_classes).subspan(rows.begin - shard.begin, rows.size());
          return encode_strata(*context.job,
                               context.dataset->read_texts(column_name, rows, ignore_filtered_rows(classes)), classes);
        }));
    uint64_t size_bytes = shard.size();
    for (const PieceData& piece : *pieces) size_bytes += sizeof(piece) + piece.summary.size();
    return {pieces, size_bytes};
  });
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
  const std::shared_ptr<const StrataPieces> pieces = get_pieces(context, shard);
  for (const PieceData& piece : *pieces) summary.add_encoded_summary(piece.summary);
  // A replay may have cached the pieces.
  for (const std::string& text : std::views::keys(summary.counts)) check_stratum_length(*context.job, text);
  return summary.encode_summary();
}

std::vector<uint8_t> list_row_strata(const JobContext& context, RowRange shard, std::span<const std::string> texts) {
  const std::shared_ptr<const StrataPieces> pieces = get_pieces(context, shard);
  std::vector<uint8_t> row_strata(shard.size());
  auto output = row_strata.begin();
  for (const PieceData& piece : *pieces) {
    StrataSummary summary{context.job->settings.get_class_count()};
    summary.add_encoded_summary(piece.summary);
    std::array<uint8_t, kMaxStratumCount> indices{};
    for (size_t index = 0; const std::string& text : std::views::keys(summary.counts)) {
      const auto match = std::ranges::equal_range(texts, text);
      if (match.empty()) {
        throw_internal("cannot route rows {} to {}: a stratum was not counted", shard.begin, shard.end - 1);
      }
      indices.at(index++) = match.begin() - texts.begin();
    }
    output = std::ranges::transform(piece.row_values, output, [&](uint8_t index) { return indices[index]; }).out;
  }
  return row_strata;
}

}  // namespace exactsplit
