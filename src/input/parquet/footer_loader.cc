#include "input/parquet/footer_loader.h"

#include <algorithm>

#include "common/canonical_json.h"
#include "common/io_task_runner.h"
#include "common/reading_scope.h"
#include "input/parquet/footer_batch.h"
#include "input/paths/file_uri.h"

namespace exactsplit {
namespace {

std::atomic<uint64_t> created_loader_count = 0;

bool has_stored_batches(const PinnedFiles& files) {
  const Inventory& inventory = files.get_inventory();
  return files.get_storage().store != nullptr && inventory.files.size() >= kMinBatchedFileCount &&
         inventory.column_order.size() >= kMinBatchedColumnCount;
}

std::vector<size_t> list_batch_ends(const PinnedFiles& files) {
  constexpr size_t kMinNarrowFileCount = 4096;
  const Inventory& inventory = files.get_inventory();
  // Plain paths precede all URIs.
  if (!has_stored_batches(files) &&
      (inventory.files.size() < kMinNarrowFileCount || is_uri(inventory.files.back().uri)))
    return {};
  return list_footer_batch_ends(inventory.files.size(),
                                [&](size_t index) -> std::string_view { return inventory.files[index].uri; });
}

uint64_t estimate_batch_bytes(std::span<const ParquetFooter> footers) {
  uint64_t size_bytes = 0;
  for (const ParquetFooter& footer : footers) size_bytes += footer.estimate_memory_bytes();
  return size_bytes;
}

}  // namespace

FooterLoader::FooterLoader(PinnedFiles& files, JobCache& cache)
    : files_(files),
      cache_(cache),
      stores_batches_(has_stored_batches(files)),
      batch_ends_(list_batch_ends(files)),
      has_batch_failed_(batch_ends_.size()),
      batches_(batch_ends_.size()),
      spill_id_(++created_loader_count),
      is_object_(files.get_inventory().files.size()),
      footers_("parquet-footer", files, cache, std::bind_front(&FooterLoader::load_footer, this),
               [this](size_t file_index) {
                 std::shared_ptr<const ParquetFooter> footer = find_batched_footer(file_index);
                 return footer ? footer : find_partial_footer(file_index);
               }) {}

bool FooterLoader::has_room_for_objects() const { return object_bytes_ <= cache_.get_capacity_bytes() / 3; }

ParquetFooter FooterLoader::load_footer(const InputFile& file, const FileReader& reader) {
  // A narrow footer is read again as fast as its page on disk, whose entry would take as much memory as the footer.
  constexpr size_t kMinSpilledChunkCount = 128;
  ParquetFooter footer = read_parquet_footer(reader, FooterCaching::kFind);
  if (footer.chunks.get_chunk_count() >= kMinSpilledChunkCount) object_bytes_ += footer.estimate_memory_bytes();
  is_object_[&file - files_.get_inventory().files.data()] = has_room_for_objects();
  return footer;
}

// Further whole footers would displace the rows' state, and then each other, so that each column would read them again.
std::shared_ptr<const ParquetFooter> FooterLoader::find_partial_footer(size_t file_index) {
  if (has_room_for_objects() || is_object_[file_index]) return nullptr;
  const CacheKey key{fmt::format("partial-footer/{}/{}", spill_id_, file_index), CacheScope::kJob};
  return cache_.find_or_create_object<const ParquetFooter>(key, [&] {
    const auto footer = std::make_shared<ParquetFooter>(load_spilled_footer(file_index));
    const auto load_chunks = [this, file_index, checksum = footer->checksum] {
      const ParquetFooter whole_footer = load_spilled_footer(file_index);
      if (whole_footer.checksum != checksum) {
        throw_unavailable("cannot read file {}: two reads of its footer differ",
                          quote_text(files_.get_inventory().files[file_index].uri));
      }
      return whole_footer.chunks;
    };
    footer->chunks = ChunkTable::create_partial_table(footer->chunks, footer->schema->types.size(), load_chunks);
    return SizedObject<const ParquetFooter>{footer, footer->estimate_memory_bytes()};
  });
}

ParquetFooter FooterLoader::load_spilled_footer(size_t file_index) {
  const CacheKey key{fmt::format("spilled-footer/{}/{}", spill_id_, file_index), CacheScope::kJob};
  if (const SharedBuffer spilled = cache_.find_buffer(key))
    return decode_footer({spilled->get_span<char>().data(), spilled->size()}, reference_);
  ParquetFooter footer;
  files_.read_file(file_index,
                   [&](const FileReader& reader) { footer = read_parquet_footer(reader, FooterCaching::kFind); });
  std::call_once(reference_flag_, [&] { reference_.schema = footer.schema; });
  const Bytes bytes = encode_footer(footer, reference_);
  Buffer buffer = cache_.allocate_buffer(bytes.size());
  std::ranges::copy(bytes, buffer.get_span<char>().data());
  cache_.insert_buffer(key, std::move(buffer), SpillPolicy::kAlways);
  return footer;
}

bool FooterLoader::is_loaded_with_previous(size_t file_index) const {
  return !stores_batches_ && !batch_ends_.empty() && !has_large_footers_ && file_index > 0 &&
         !std::ranges::binary_search(batch_ends_, file_index);
}

std::shared_ptr<const ParquetFooter> FooterLoader::find_batched_footer(size_t file_index) {
  if (batch_ends_.empty() || has_large_footers_) return nullptr;
  const size_t batch_index = std::ranges::upper_bound(batch_ends_, file_index) - batch_ends_.begin();
  const Range indices{batch_index == 0 ? 0 : batch_ends_[batch_index - 1], batch_ends_[batch_index]};
  if (has_batch_failed_[batch_index]) return nullptr;
  BatchSlot& slot = batches_[batch_index];
  std::unique_lock lock(slot.mutex);
  std::shared_ptr<const Batch> batch = slot.batch.lock();
  lock.unlock();
  if (!batch) {
    batch = find_or_load_batch(batch_index, indices);
    if (!batch) return nullptr;
    keep_recent_batch(batch);
    lock.lock();
    slot.batch = batch;
  }
  return {batch, &(*batch)[file_index - indices.begin]};
}

void FooterLoader::keep_recent_batch(std::shared_ptr<const Batch> batch) {
  constexpr uint64_t kCacheDivisor = 32;
  const uint64_t size_bytes = estimate_batch_bytes(*batch);
  const std::lock_guard lock(recent_mutex_);
  for (recent_bytes_ += size_bytes;
       !recent_batches_.empty() && recent_bytes_ > cache_.get_capacity_bytes() / kCacheDivisor;
       recent_batches_.pop_front())
    recent_bytes_ -= recent_batches_.front().size_bytes;
  recent_batches_.push_back({std::move(batch), size_bytes});
}

std::shared_ptr<const FooterLoader::Batch> FooterLoader::find_or_load_batch(size_t batch_index, Range file_indices) {
  struct NoBatchError : std::exception {};
  const auto key =
      find_footer_batch_key(std::span(files_.get_inventory().files).subspan(file_indices.begin, file_indices.size()));
  if (!key) has_batch_failed_[batch_index] = true;
  try {
    return !key ? nullptr : cache_.find_or_create_object<const Batch>({*key}, [&] {
      // Threads that have waited for a failed attempt do not repeat it.
      std::optional<Batch> batch = has_batch_failed_[batch_index] ? std::nullopt : load_batch(*key, file_indices);
      if (!batch) {
        has_batch_failed_[batch_index] = true;
        throw NoBatchError();
      }
      const uint64_t size_bytes = estimate_batch_bytes(*batch);
      return SizedObject<const Batch>{std::make_shared<const Batch>(std::move(*batch)), size_bytes};
    });
  } catch (const NoBatchError&) {
    return nullptr;
  }
}

std::optional<FooterLoader::Batch> FooterLoader::load_batch(const std::string& key, Range file_indices) {
  const auto use_store = [this](const std::function<void(Store&)>& use) {
    try {
      if (stores_batches_ && !is_store_unavailable_) use(*files_.get_storage().store);
    } catch (const Error&) {
      is_store_unavailable_ = true;
    }
  };
  std::optional<Batch> batch;
  use_store([&](Store& store) { batch = load_footer_batch(store, key, file_indices.size()); });
  if (batch) return batch;
  batch = read_batch(file_indices);
  if (batch) use_store([&](Store& store) { store_footer_batch(store, key, *batch); });
  return batch;
}

std::optional<FooterLoader::Batch> FooterLoader::read_batch(Range file_indices) {
  const uint64_t max_size_bytes = std::min(kMaxFooterBatchBytes, cache_.get_capacity_bytes() / 8);
  Batch batch(file_indices.size());
  std::atomic<uint64_t> size_bytes = 0;
  try {
    IoTaskRunner(stores_batches_ ? IoTaskRunner::kDefaultThreadCount : 1).run_parallel(batch.size(), [&](size_t index) {
      if (has_large_footers_) return;
      const InputFile& file = files_.get_inventory().files[file_indices.begin + index];
      const auto scope = continue_reading_scope(ReadingScope::get_current(), file.uri, file.version);
      files_.read_file(file_indices.begin + index, [&](const FileReader& reader) {
        batch[index] = read_parquet_footer(reader, FooterCaching::kFind);
      });
      size_bytes += batch[index].chunks.estimate_memory_bytes();
      if (size_bytes > max_size_bytes) has_large_footers_ = true;
    });
  } catch (const Error&) {
    return std::nullopt;  // The file's own reader reports it.
  }
  return has_large_footers_ ? std::nullopt : std::optional(std::move(batch));
}

}  // namespace exactsplit
