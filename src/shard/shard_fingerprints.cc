#include "shard/shard_fingerprints.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <mutex>
#include <shared_mutex>
#include <unordered_map>

#include "common/hash.h"
#include "input/dataset.h"
#include "model/job.h"
#include "shard/striped_lock.h"

namespace exactsplit {
namespace {

constexpr std::string_view kRowSumsType = "row_sums";
// With up to this many columns, reading them again costs less than keeping the row sums of every shard.
constexpr size_t kMaxRereadColumnCount = 16;
// This many columns wait in memory to share one pass over the row sums.
constexpr size_t kBatchSize = 4;

std::string compute_input_digest(const BinSource& source, ColumnSpan columns) {
  const JobContext& context = source.get_context();
  ByteWriter writer;
  writer.write_string(compute_class_rules_digest(context));
  // A row's stratum index depends on the strata of the other files.
  writer.write_varint(source.get_stratum_texts().size());
  for (const std::string& text : source.get_stratum_texts()) writer.write_string(text);
  writer.write_string(context.job->settings.treatment.strata.value_or(""));
  for (const ManifestColumn* column : columns) {
    writer.write_string(column->name);
    writer.write_string(get_name(column->kind));
    writer.write_string(column->sha256);
  }
  return compute_sha256(writer.take_bytes());
}

std::vector<uint64_t> add_stratum_terms(const BinSource& source, std::span<const uint8_t> strata,
                                        std::span<const uint64_t> sums) {
  constexpr uint64_t kStratumOffset = 65'537;
  const uint64_t key = compute_fingerprint_key(*source.get_context().job->settings.treatment.strata);
  std::vector<uint64_t> results(sums.size());
  std::ranges::transform(strata, sums, results.begin(),
                         [=](uint8_t index, uint64_t sum) { return sum + key * (index + kStratumOffset); });
  return results;
}

// By column name: how often it is in some rows' sums.
using Multiplicities = std::unordered_map<std::string, uint64_t>;

// Exported row sums are a sequence of these.
struct EncodedSegment {
  Range rows;  // Relative to the shard.
  ByteView multiplicities;
  ByteView sums;
};

std::vector<EncodedSegment> decode_segments(ByteView encoded) {
  std::vector<EncodedSegment> segments;
  for (ByteReader reader(encoded); !reader.is_at_end();) {
    const uint64_t begin = reader.read_fixed<uint32_t>();
    const ByteView multiplicities = reader.read_string();
    const ByteView sums = reader.read_string();
    segments.push_back({{begin, begin + sums.size() / sizeof(uint64_t)}, multiplicities, sums});
  }
  return segments;
}

void write_segment(const EncodedSegment& segment, ByteWriter& writer) {
  writer.write_fixed(static_cast<uint32_t>(segment.rows.begin));
  writer.write_string(segment.multiplicities);
  writer.write_string(segment.sums);
}

}  // namespace

Bytes convert_row_sums(RowRange shard, ByteView encoded, RowRange rows) {
  ByteWriter writer;
  for (const EncodedSegment& segment : decode_segments(encoded)) {
    const RowRange source{shard.begin + segment.rows.begin, shard.begin + segment.rows.end};
    const RowRange common = source.compute_intersection(rows);
    if (common.empty()) continue;
    write_segment(
        {{common.begin - rows.begin, common.end - rows.begin},
         segment.multiplicities,
         segment.sums.substr((common.begin - source.begin) * sizeof(uint64_t), common.size() * sizeof(uint64_t))},
        writer);
  }
  return writer.take_bytes();
}

class ShardFingerprints::RowSums {
 public:
  RowSums(Buffer buffer, size_t first_batch_size)
      : buffer_(std::move(buffer)),
        sums_(buffer_.get_span<uint64_t>()),
        stripes_(sums_.size()),
        batch_size_(first_batch_size),
        segments_{{sums_.size(), {}}} {
    std::ranges::fill(sums_, 0);
  }

  // Returns the lock that a thread holds while it reads columns and passes them to add_column.
  [[nodiscard]] std::shared_lock<std::shared_mutex> begin_addition() { return std::shared_lock(addition_mutex_); }

  // Waits for the additions in progress, ends imports, and returns those of `columns` whose multiplicity is not 1.
  [[nodiscard]] std::vector<const ManifestColumn*> list_incorrect_columns(std::vector<const ManifestColumn*> columns) {
    const std::scoped_lock lock(addition_mutex_);
    accepts_imports_ = false;
    std::erase_if(columns, [&](const ManifestColumn* column) { return has_column(*column); });
    return columns;
  }

  // Returns whether the multiplicity of `column` is 1 in all rows.
  [[nodiscard]] bool has_column(const ManifestColumn& column) {
    const std::scoped_lock lock(batch_mutex_);
    return std::ranges::all_of(segments_, [&](auto& segment) { return segment.second[column.name] == 1; });
  }

  // Makes the multiplicity of `column` 1. The sums are linear in the key, so a negative factor subtracts the column.
  void add_column(const ManifestColumn& column, BinColumn bins) {
    const uint64_t key = compute_fingerprint_key(column.name);
    std::unique_lock lock(batch_mutex_);
    std::vector<std::pair<Range, uint64_t>> factors;
    for (auto& [end, multiplicities] : segments_) {
      const uint64_t factor = 1 - std::exchange(multiplicities[column.name], 1);
      if (factors.empty() || factors.back().second != factor) {
        factors.emplace_back(Range{factors.empty() ? 0 : factors.back().first.end}, factor);
      }
      factors.back().first.end = end;
    }
    if (factors.size() > 1) {
      lock.unlock();
      return add_column_by_segment({key, bins.view}, factors);
    }
    const uint64_t factor = factors.front().second;
    if (factor == 0) return;
    batch_.columns.push_back({factor * key, bins.view});
    batch_.buffers.push_back(std::move(bins.buffer));
    if (batch_.columns.size() < batch_size_) return;
    batch_size_ = kBatchSize;
    const Batch batch = std::exchange(batch_, {});
    lock.unlock();
    add_batch(batch);
  }

  // Waits for the additions in progress, and encodes the sums.
  Bytes encode_sums() {
    const std::scoped_lock lock(addition_mutex_);
    add_batch(std::exchange(batch_, {}));
    ByteWriter writer;
    Range rows;
    for (const auto& [end, multiplicities] : segments_) {
      rows = {rows.end, end};
      ByteWriter names;
      for (const auto& [name, multiplicity] : multiplicities) {
        names.write_string(name);
        names.write_fixed(multiplicity);
      }
      const auto* sums = reinterpret_cast<const char*>(&sums_[rows.begin]);
      write_segment({rows, names.take_bytes(), {sums, rows.size() * sizeof(uint64_t)}}, writer);
    }
    return writer.take_bytes();
  }

  void add_encoded_sums(ByteView encoded) {
    const auto addition_lock = begin_addition();
    if (!accepts_imports_) return;
    for (const EncodedSegment& segment : decode_segments(encoded)) add_segment(segment);
  }

  // Waits for the additions in progress. Every column must have been passed to add_column.
  Fingerprint compute_fingerprint(const BinSource& source, RowRange shard) {
    const std::shared_ptr<const RowClasses> classes = source.get_classes(shard);
    const uint32_t class_count = source.get_context().job->settings.get_class_count();
    const std::scoped_lock lock(addition_mutex_);
    add_batch(std::exchange(batch_, {}));
    // The sums stay unchanged, because the computation may be repeated.
    const std::vector<uint8_t> strata = source.has_strata() ? source.list_strata(shard) : std::vector<uint8_t>();
    std::vector<Fingerprint> stripe_fingerprints(stripes_.get_stripe_count());
    source.get_context().task_runner->run_parallel(stripe_fingerprints.size(), [&](size_t index) {
      const Range rows = stripes_.get_stripe_rows(index);
      std::span<const uint64_t> sums = sums_.subspan(rows.begin, rows.size());
      std::vector<uint64_t> stratified_sums;
      if (!strata.empty()) {
        stratified_sums = add_stratum_terms(source, std::span(strata).subspan(rows.begin, rows.size()), sums);
        sums = stratified_sums;
      }
      stripe_fingerprints[index] =
          finish_fingerprint(sums, std::span(*classes).subspan(rows.begin, rows.size()), class_count);
    });
    Fingerprint fingerprint;
    for (const Fingerprint& stripe_fingerprint : stripe_fingerprints) fingerprint += stripe_fingerprint;
    return fingerprint;
  }

 private:
  struct Batch {
    std::vector<FingerprintColumn> columns;
    std::vector<SharedBuffer> buffers;
  };

  void add_batch(const Batch& batch) {
    stripes_.visit_stripes([&](Range rows) {
      add_fingerprint_columns(batch.columns, rows.begin, sums_.subspan(rows.begin, rows.size()));
    });
  }

  void add_column_by_segment(const FingerprintColumn& column, std::span<const std::pair<Range, uint64_t>> factors) {
    std::vector<uint64_t> terms;
    stripes_.visit_stripes([&](Range stripe) {
      terms.assign(stripe.size(), 0);
      add_fingerprint_columns({&column, 1}, stripe.begin, terms);
      for (const auto& [segment, factor] : factors) {
        const Range rows = segment.compute_intersection(stripe);
        for (size_t row = rows.begin; row < rows.end; ++row) sums_[row] += factor * terms[row - stripe.begin];
      }
    });
  }

  void add_segment(const EncodedSegment& segment) {
    if (segment.rows.end > sums_.size()) {
      throw_internal("cannot import row sums: end={}, expected at most row_count={}", segment.rows.end, sums_.size());
    }
    std::vector<std::pair<std::string, uint64_t>> multiplicities;
    for (ByteReader reader(segment.multiplicities); !reader.is_at_end();) {
      const ByteView name = reader.read_string();
      multiplicities.emplace_back(name, reader.read_fixed<uint64_t>());
    }
    stripes_.visit_stripes([&](Range stripe) {
      const Range rows = segment.rows.compute_intersection(stripe);
      for (size_t row = rows.begin; row < rows.end; ++row) {
        uint64_t difference = 0;
        std::memcpy(&difference, segment.sums.data() + (row - segment.rows.begin) * sizeof(difference),
                    sizeof(difference));
        sums_[row] += difference;
      }
    });
    const std::scoped_lock lock(batch_mutex_);
    for (const uint64_t bound : {segment.rows.begin, segment.rows.end}) {
      if (bound != 0) segments_.try_emplace(bound, segments_.lower_bound(bound)->second);
    }
    for (auto& [end, sum] :
         std::ranges::subrange(segments_.upper_bound(segment.rows.begin), segments_.upper_bound(segment.rows.end))) {
      for (const auto& [name, multiplicity] : multiplicities) sum[name] += multiplicity;
    }
  }

  Buffer buffer_;
  std::span<uint64_t> sums_;
  StripedLock stripes_;
  std::shared_mutex addition_mutex_;
  std::mutex batch_mutex_;
  Batch batch_;
  size_t batch_size_;
  // By the end of each segment of the rows. They include the columns that are in batch_, or being added.
  std::map<uint64_t, Multiplicities> segments_;
  bool accepts_imports_ = true;
};

ShardFingerprints::ShardFingerprints(const BinSource& source, std::vector<const ManifestColumn*> columns,
                                     ColumnSpan early_columns)
    : source_(source),
      context_(source.get_context()),
      columns_(std::move(columns)),
      early_columns_(early_columns.begin(), early_columns.end()),
      digest_(compute_input_digest(source, columns_)) {}

ShardFingerprints::~ShardFingerprints() {
  context_.cache->erase_entries_with_prefix(source_.get_state_prefix(kRowSumsType));
}

CacheKey ShardFingerprints::get_fingerprint_key(RowRange shard) const {
  return {fmt::format("fingerprint/{}/{}", digest_, context_.dataset->identify_rows(shard)->digest)};
}

SizedObject<ShardFingerprints::RowSums> ShardFingerprints::create_row_sums(RowRange shard) const {
  Buffer buffer = context_.cache->allocate_buffer(shard.size() * sizeof(uint64_t));
  const uint64_t size_bytes = buffer.capacity() + (kBatchSize - 1) * shard.size() * sizeof(uint16_t);
  // The shards get the same columns in turn. With staggered batches, half as many columns wait at the peak.
  return {std::make_shared<RowSums>(std::move(buffer), 1 + created_count_++ % kBatchSize), size_bytes};
}

std::shared_ptr<ShardFingerprints::RowSums> ShardFingerprints::find_or_create_row_sums(RowRange shard) const {
  return context_.cache->find_or_create_object<RowSums>(source_.get_state_key(kRowSumsType, shard),
                                                        [&] { return create_row_sums(shard); });
}

Bytes ShardFingerprints::export_row_sums(RowRange shard) const {
  const CacheKey key = source_.get_state_key(kRowSumsType, shard);
  const auto row_sums = context_.cache->find_object<RowSums>(key);
  if (!row_sums) return {};
  context_.cache->erase_entry(key);
  return row_sums->encode_sums();
}

void ShardFingerprints::import_row_sums(RowRange shard, ByteView encoded) const {
  if (context_.cache->contains_entry(get_fingerprint_key(shard))) return;
  find_or_create_row_sums(shard)->add_encoded_sums(encoded);
}

bool ShardFingerprints::needs_row_sums(RowRange shard) const {
  return columns_.size() > kMaxRereadColumnCount && !context_.cache->contains_entry(get_fingerprint_key(shard));
}

bool ShardFingerprints::add_column(RowRange shard, const ManifestColumn& column, Reuse reuse) const {
  if (!needs_row_sums(shard)) return false;
  const std::shared_ptr<RowSums> row_sums = find_or_create_row_sums(shard);
  const auto lock = row_sums->begin_addition();
  if (row_sums->has_column(column)) return false;
  row_sums->add_column(column, source_.get_column(shard, column, reuse));
  return true;
}

bool ShardFingerprints::add_early_column(RowRange shard) const {
  if (early_columns_.empty() || !needs_row_sums(shard)) return false;
  const std::shared_ptr<RowSums> row_sums = find_or_create_row_sums(shard);
  const auto column =
      std::ranges::find_if(early_columns_, [&](const ManifestColumn* other) { return !row_sums->has_column(*other); });
  // Row sums that the cache cannot keep would never be complete.
  return column != early_columns_.end() && context_.cache->contains_entry(source_.get_state_key(kRowSumsType, shard)) &&
         add_column(shard, **column, Reuse::kUnlikely);
}

ColumnObserver ShardFingerprints::create_observer(RowRange shard) const {
  if (!needs_row_sums(shard)) return {};
  struct Addition {
    std::shared_ptr<RowSums> row_sums;
    std::shared_lock<std::shared_mutex> lock;
  };
  const auto addition = std::make_shared<Addition>();
  addition->row_sums = find_or_create_row_sums(shard);
  addition->lock = addition->row_sums->begin_addition();
  return [addition](const ManifestColumn& column, BinColumn bins) {
    addition->row_sums->add_column(column, std::move(bins));
  };
}

Fingerprint ShardFingerprints::compute_fingerprint(RowRange shard) const {
  const auto create_fingerprint = [&]() -> SizedObject<const Fingerprint> {
    auto row_sums = context_.cache->find_object<RowSums>(source_.get_state_key(kRowSumsType, shard));
    if (!row_sums) row_sums = create_row_sums(shard).object;
    const std::vector<const ManifestColumn*> incorrect_columns = row_sums->list_incorrect_columns(columns_);
    context_.task_runner->run_parallel(incorrect_columns.size(), [&](size_t index) {
      const auto lock = row_sums->begin_addition();
      row_sums->add_column(*incorrect_columns[index],
                           source_.get_column(shard, *incorrect_columns[index], Reuse::kUnlikely));
    });
    const Fingerprint fingerprint = row_sums->compute_fingerprint(source_, shard);
    return {std::make_shared<Fingerprint>(fingerprint), sizeof(Fingerprint)};
  };
  return *context_.cache->find_or_create_object<const Fingerprint>(get_fingerprint_key(shard), create_fingerprint);
}

}  // namespace exactsplit
