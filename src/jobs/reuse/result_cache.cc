#include "jobs/reuse/result_cache.h"

#include <algorithm>
#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>
#include <shared_mutex>

#include "cache/cache.h"
#include "common/hash.h"
#include "input/dataset.h"
#include "input/io/cache_generation.h"
#include "model/job.h"
#include "model/json_field.h"
#include "shard/row_classes.h"

namespace exactsplit {
namespace {

// The heap memory of one result in the index and in its batch.
constexpr uint64_t kResultOverheadBytes = 256;

struct DigestHash {
  size_t operator()(const ResultDigest& digest) const { return compute_checksum({digest.data(), digest.size()}); }
};

template <typename Value>
using DigestMap = boost::unordered_flat_map<ResultDigest, Value, DigestHash>;

CacheKey get_batch_key(uint64_t batch_number, bool is_shared) {
  return {fmt::format("results/{}", batch_number), is_shared ? CacheScope::kWorker : CacheScope::kJob};
}

// Generations only grow, so their sum changes whenever this worker distrusts what it has read.
uint64_t get_generation_sum(const JobContext& context) {
  const auto compute_sum = [&] {
    uint64_t sum = 0;
    for (const InputFile& file : context.dataset->get_inventory().files) sum += get_cache_generation(file.uri);
    return SizedObject<const uint64_t>{std::make_shared<const uint64_t>(sum), sizeof(sum)};
  };
  return *context.cache->find_or_create_object<const uint64_t>({"generation_sum", CacheScope::kJob}, compute_sum);
}

// The contexts of one job share its cache, but may count other rows or sums. So this is never cached.
std::string compute_rows_digest(const JobContext& context, uint64_t private_checksum) {
  ByteWriter writer;
  writer.write_fixed(private_checksum);
  writer.write_string(context.job->counting_digest);
  writer.write_string(compute_row_class_digest(context));
  writer.write_varint(get_generation_sum(context));
  return compute_sha256(writer.take_bytes());
}

}  // namespace

// Batches reference the index, so the cache evicts it only after them. Nothing calls the cache under its mutex.
struct ResultCache::Index {
  struct Location {
    uint64_t batch_number = 0;
    Range bytes;
    uint64_t checksum = 0;
    uint64_t job_checksum = 0;
  };

  struct Group {
    uint64_t first_job_checksum = 0;
    bool has_several_jobs = false;
    DigestMap<Location> items;
  };

  std::optional<Location> find_location(const ResultKey& key) {
    const std::shared_lock lock(mutex);
    const auto group = groups.find(key.group);
    if (group == groups.end()) return std::nullopt;
    const auto item = group->second.items.find(key.item);
    return item == group->second.items.end() ? std::nullopt : std::optional(item->second);
  }

  std::shared_mutex mutex;
  DigestMap<Group> groups;
};

class ResultCache::StoredBatch {
 public:
  StoredBatch(std::shared_ptr<Index> index, uint64_t number, const ResultBatch& batch, Buffer buffer)
      : index_(std::move(index)), number_(number), buffer_(std::move(buffer)) {
    std::ranges::copy(batch.content, buffer_.get_span<char>().begin());
    for (const auto& [key, end] : batch.ends) keys_.push_back(key);
  }
  StoredBatch(const StoredBatch&) = delete;
  StoredBatch& operator=(const StoredBatch&) = delete;

  ~StoredBatch() {
    const std::scoped_lock lock(index_->mutex);
    for (const ResultKey& key : keys_) {
      const auto group = index_->groups.find(key.group);
      if (group == index_->groups.end()) continue;
      const auto item = group->second.items.find(key.item);
      if (item != group->second.items.end() && item->second.batch_number == number_) group->second.items.erase(item);
      if (group->second.items.empty()) index_->groups.erase(group);
    }
  }

  [[nodiscard]] ByteView get_content(Range bytes) const {
    return {buffer_.get_span<char>().subspan(bytes.begin).data(), bytes.size()};
  }
  [[nodiscard]] uint64_t get_memory_size() const { return buffer_.capacity() + keys_.size() * kResultOverheadBytes; }

 private:
  std::shared_ptr<Index> index_;
  uint64_t number_;
  Buffer buffer_;
  std::vector<ResultKey> keys_;
};

ResultDigest compute_result_digest(ByteView description) {
  ResultDigest digest{};
  compute_sha256(description).copy(digest.data(), digest.size());
  return digest;
}

bool parse_histogram_reuse(const nlohmann::json& parameters) {
  if (parameters.is_null()) return true;
  const std::optional<JsonField> member = JsonField(parameters, "parameters").find_member("reuse_histograms");
  return !member || member->get_boolean();
}

ResultCache::ResultCache(const JobContext& context)
    : context_(context),
      is_shared_(parse_histogram_reuse(context.parameters)),
      job_checksum_(compute_checksum(context.job_id, context.record_checksum)),
      rows_digest_(compute_rows_digest(context, is_shared_ ? 0 : job_checksum_)),
      index_(context.cache->find_or_create_object<Index>(
          {"result_index"}, [] { return SizedObject<Index>{std::make_shared<Index>(), sizeof(Index)}; })) {}

ResultDigest ResultCache::compute_group_digest(ByteView description) const {
  return compute_result_digest(rows_digest_ + Bytes(description));
}

ResultDigest ResultCache::compute_column_digest(const ManifestColumn& column) const {
  ByteWriter writer;
  writer.write_string("column");
  writer.write_string(column.name);
  writer.write_string(get_name(column.kind));
  writer.write_string(context_.dataset->encode_column_rules(column.name, column.kind == ColumnKind::kCategorical));
  writer.write_string(column.sha256);
  // The coarse columns of a sample have no digest.
  if (column.sha256.empty()) {
    for (const double edge : column.edges) writer.write_fixed(edge);
  }
  return compute_group_digest(writer.take_bytes());
}

bool ResultCache::contains_group(const ResultDigest& group, ResultOrigin origin) const {
  const std::shared_lock lock(index_->mutex);
  const auto entry = index_->groups.find(group);
  return entry != index_->groups.end() && (origin == ResultOrigin::kAnyJob || entry->second.has_several_jobs ||
                                           entry->second.first_job_checksum != job_checksum_);
}

std::optional<CachedResult> ResultCache::find_result(const ResultKey& key, ResultOrigin origin) const {
  const std::optional<Index::Location> location = index_->find_location(key);
  if (!location || (origin == ResultOrigin::kOtherJobs && location->job_checksum == job_checksum_)) return std::nullopt;
  const auto batch = context_.cache->find_object<const StoredBatch>(get_batch_key(location->batch_number, is_shared_));
  if (!batch) return std::nullopt;
  const ByteView content = batch->get_content(location->bytes);
  if (compute_checksum(content) == location->checksum) return CachedResult{content, batch, location->batch_number};
  erase_batch(location->batch_number);
  return std::nullopt;
}

void ResultCache::insert_batch(const ResultBatch& batch) const {
  static std::atomic<uint64_t> batch_count = 0;
  if (batch.ends.empty()) return;
  const uint64_t number = ++batch_count;
  const auto stored =
      std::make_shared<StoredBatch>(index_, number, batch, context_.cache->allocate_buffer(batch.content.size()));
  if (!context_.cache->insert_result(get_batch_key(number, is_shared_), {stored, stored->get_memory_size()})) return;
  std::vector<Index::Location> locations;
  for (size_t begin = 0; const auto& [key, end] : batch.ends) {
    const Range bytes{std::exchange(begin, end), end};
    locations.push_back({number, bytes, compute_checksum(stored->get_content(bytes)), job_checksum_});
  }
  const std::scoped_lock lock(index_->mutex);
  for (size_t index = 0; index < locations.size(); ++index) {
    const ResultKey& key = batch.ends[index].first;
    Index::Group& group = index_->groups.try_emplace(key.group, Index::Group{job_checksum_}).first->second;
    group.has_several_jobs |= group.first_job_checksum != job_checksum_;
    group.items[key.item] = locations[index];
  }
}

void ResultCache::erase_batch(uint64_t batch_number) const {
  context_.cache->erase_entry(get_batch_key(batch_number, is_shared_));
}

}  // namespace exactsplit
