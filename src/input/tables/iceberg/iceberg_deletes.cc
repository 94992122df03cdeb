#include "input/tables/iceberg/iceberg_deletes.h"

#include <arrow/array.h>
#include <arrow/record_batch.h>
#include <arrow/type.h>
#include <roaring/roaring64.h>

#include <algorithm>
#include <array>
#include <climits>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <tuple>
#include <unordered_map>
#include <utility>

#include "common/canonical_json.h"
#include "common/error.h"
#include "input/tables/deletion_vector.h"
#include "input/tables/table_storage.h"

namespace exactsplit {
namespace {

constexpr uint64_t kVectorReadSize = uint64_t{1} << 20;
constexpr uint64_t kDeleteTaskBytes = uint64_t{4} << 20;
constexpr std::array<std::string_view, 2> kPositionDeleteColumns = {"file_path", "pos"};

struct BitmapDeleter {
  void operator()(roaring64_bitmap_t* bitmap) const { roaring64_bitmap_free(bitmap); }
};

// An equality delete applies to the older files of its partition, or of all partitions if its spec has no fields.
void check_no_equality_deletes(const IcebergFiles& files, const std::vector<IcebergEntry>& data_files,
                               const std::vector<IcebergEntry>& delete_files) {
  std::unordered_map<std::string_view, const IcebergEntry*> latest_by_partition;
  for (const IcebergEntry& entry : delete_files) {
    if (entry.content != IcebergContent::kEqualityDeletes) continue;
    const IcebergEntry*& latest = latest_by_partition[entry.partition_key];
    if (latest == nullptr || entry.sequence_number > latest->sequence_number) latest = &entry;
  }
  for (const IcebergEntry& data_file : data_files) {
    for (const std::string_view key : {std::string_view(), std::string_view(data_file.partition_key)}) {
      const auto latest = latest_by_partition.find(key);
      if (latest == latest_by_partition.end() || latest->second->sequence_number <= data_file.sequence_number) continue;
      files.throw_invalid(
          fmt::format("equality deletes are not supported, and {} applies to {}; compact the table, as Spark's "
                      "rewrite_data_files does with the option delete-file-threshold=1",
                      quote_text(latest->second->path), quote_text(data_file.path)));
    }
  }
}

// `paths` has no nulls.
std::string_view get_path(const arrow::Array& paths, int64_t row) {
  switch (paths.type_id()) {
    case arrow::Type::STRING:
    case arrow::Type::BINARY:
      return static_cast<const arrow::BinaryArray&>(paths).GetView(row);
    case arrow::Type::LARGE_STRING:
      return static_cast<const arrow::LargeBinaryArray&>(paths).GetView(row);
    case arrow::Type::STRING_VIEW:
      return static_cast<const arrow::BinaryViewArray&>(paths).GetView(row);
    case arrow::Type::DICTIONARY: {
      const auto& indices = static_cast<const arrow::DictionaryArray&>(paths);
      return get_path(*indices.dictionary(), indices.GetValueIndex(row));
    }
    default:
      throw_refused("the column file_path has the type {}, expected string", paths.type()->ToString());
  }
}

uint64_t count_rows(const std::vector<IcebergEntry>& entries, IcebergContent content) {
  constexpr uint64_t kMaxRowCount = uint64_t{1} << 48;  // The counts are unchecked.
  uint64_t row_count = 0;
  for (const IcebergEntry& entry : entries) {
    if (entry.content == content) row_count = std::min(kMaxRowCount, row_count + entry.record_count);
  }
  return row_count;
}

// A container covers 2^16 rows, with one bit for each row or with a growing array of its 16-bit positions.
uint64_t estimate_bitmap_memory(uint64_t deleted_count, uint64_t row_count) {
  constexpr uint64_t kBytesPerContainer = 128;
  constexpr uint64_t kBytesPerPosition = 4;
  return kBytesPerContainer * std::min(deleted_count, row_count >> 16) +
         std::min(kBytesPerPosition * deleted_count, row_count / CHAR_BIT);
}

class DeleteReader {
 public:
  DeleteReader(const IcebergFiles& files, const std::vector<IcebergEntry>& data_files, TableMemory& memory)
      : files_(files),
        memory_(memory),
        data_files_(data_files),
        has_vector_(data_files.size()),
        positions_(data_files.size()),
        deleted_rows_(data_files.size()) {}

  // Call it for each deletion vector before any read. Returns whether the vector applies.
  bool register_vector(const IcebergEntry& vector) {
    const std::optional<size_t> index = find_target(vector, vector.referenced_path);
    if (!index) return false;
    if (has_vector_[*index]) {
      files_.throw_invalid(fmt::format("{} has several deletion vectors", quote_text(vector.referenced_path)));
    }
    has_vector_[*index] = true;
    return true;
  }

  [[nodiscard]] bool may_apply(const IcebergEntry& position_deletes) const {
    if (position_deletes.referenced_path.empty()) return true;
    const std::optional<size_t> index = find_target(position_deletes, position_deletes.referenced_path);
    return index && !has_vector_[*index];
  }

  // `vectors` apply, are in one Puffin file, and are sorted by offset. Thread-safe.
  void read_vectors(std::span<const IcebergEntry> vectors) {
    files_.read_file(vectors.front().path, [&](const FileReader& reader) {
      Bytes buffer;
      uint64_t buffer_offset = 0;
      for (const IcebergEntry& vector : vectors) {
        if (vector.vector_offset + vector.size_bytes > reader.get_size()) {
          throw_refused("a deletion vector ends at offset={}, but the file has {} bytes",
                        vector.vector_offset + vector.size_bytes, reader.get_size());
        }
        memory_.resize_charge(0, estimate_vector_memory(vector.size_bytes));
        if (vector.vector_offset + vector.size_bytes > buffer_offset + buffer.size() || buffer.empty()) {
          buffer_offset = vector.vector_offset;
          buffer = reader.read_bytes(
              buffer_offset, std::min(std::max(vector.size_bytes, kVectorReadSize), reader.get_size() - buffer_offset));
        }
        const ByteView frame = ByteView(buffer).substr(vector.vector_offset - buffer_offset, vector.size_bytes);
        DeletedRows rows = decode_deletion_vector(unframe_deletion_vector(frame, reader.get_uri()), vector.record_count,
                                                  reader.get_uri(), memory_);
        memory_.resize_charge(estimate_vector_memory(vector.size_bytes), 0);
        const size_t index = find_target(vector, vector.referenced_path).value();
        if (!rows.empty()) check_position(index, static_cast<int64_t>(rows.get_end_index() - 1));
        deleted_rows_[index] = std::move(rows);
      }
    });
  }

  // Thread-safe.
  void read_position_deletes(const IcebergEntry& entry) {
    files_.read_file(entry.path, [&](const FileReader& reader) {
      if (!entry.is_parquet) throw_refused("position deletes are supported only in Parquet; compact the table");
      uint64_t row_count = 0;
      const auto resize_charge = std::bind_front(&TableMemory::resize_charge, &memory_);
      read_record_batches(reader, kPositionDeleteColumns, resize_charge, [&](const arrow::RecordBatch& batch) {
        add_positions(entry, batch);
        row_count += batch.num_rows();
      });
      if (row_count != entry.record_count) throw_refused("row_count={}, expected {}", row_count, entry.record_count);
    });
  }

  std::vector<DeletedRows> take_deleted_rows() {
    for (size_t index = 0; index < positions_.size(); ++index) {
      const auto bitmap = std::move(positions_[index]);
      if (bitmap != nullptr) deleted_rows_[index] = convert_bitmap(*bitmap, memory_);
    }
    return std::move(deleted_rows_);
  }

 private:
  // Returns the index of the data file `path`, if that is live and `deletes` apply to it.
  [[nodiscard]] std::optional<size_t> find_target(const IcebergEntry& deletes, std::string_view path) const {
    const auto file = std::ranges::lower_bound(data_files_, path, std::less(), &IcebergEntry::path);
    if (file == data_files_.end() || file->path != path || file->sequence_number > deletes.sequence_number) {
      return std::nullopt;
    }
    // The specification ignores such deletes, but Spark applies some of them.
    if (file->partition_key != deletes.partition_key) {
      files_.throw_invalid(fmt::format("{} deletes rows of {}, which is in another partition; compact the table",
                                       quote_text(deletes.path), quote_text(path)));
    }
    return file - data_files_.begin();
  }

  void check_position(size_t file_index, int64_t position) const {
    const IcebergEntry& file = data_files_[file_index];
    if (position >= 0 && std::cmp_less(position, file.record_count)) return;
    throw_refused("position={} is not among the {} rows of {}", position, file.record_count, quote_text(file.path));
  }

  void add_positions(const IcebergEntry& entry, const arrow::RecordBatch& batch) {
    const std::shared_ptr<arrow::Array> paths = batch.GetColumnByName("file_path");
    const auto positions = std::dynamic_pointer_cast<arrow::Int64Array>(batch.GetColumnByName("pos"));
    if (paths == nullptr || positions == nullptr || paths->null_count() + positions->null_count() > 0) {
      throw_refused("position deletes need the string file_path and the long pos, without nulls");
    }
    for (int64_t begin = 0, end = 0; begin < batch.num_rows(); begin = end) {
      const std::string_view path = get_path(*paths, begin);
      while (end < batch.num_rows() && get_path(*paths, end) == path) ++end;
      const std::optional<size_t> index = find_target(entry, path);
      if (!index || has_vector_[*index]) continue;
      const std::scoped_lock lock(mutex_);
      if (positions_[*index] == nullptr) positions_[*index].reset(roaring64_bitmap_create());
      for (int64_t row = begin; row < end; ++row) {
        check_position(*index, positions->Value(row));
        roaring64_bitmap_add(positions_[*index].get(), positions->Value(row));
      }
    }
  }

  const IcebergFiles& files_;
  TableMemory& memory_;
  const std::vector<IcebergEntry>& data_files_;
  std::vector<bool> has_vector_;
  std::mutex mutex_;  // Guards positions_.
  std::vector<std::unique_ptr<roaring64_bitmap_t, BitmapDeleter>> positions_;
  std::vector<DeletedRows> deleted_rows_;
};

}  // namespace

std::vector<DeletedRows> read_deleted_rows(const IcebergFiles& files, const std::vector<IcebergEntry>& data_files,
                                           std::vector<IcebergEntry> delete_files, FileListMemory& memory,
                                           uint64_t held_bytes) {
  std::ranges::sort(delete_files, {}, [](const IcebergEntry& entry) {
    return std::tie(entry.content, entry.path, entry.vector_offset, entry.sequence_number);
  });
  check_no_equality_deletes(files, data_files, delete_files);
  const uint64_t row_count = count_rows(data_files, IcebergContent::kData);
  const uint64_t max_deleted_count = count_rows(delete_files, IcebergContent::kPositionDeletes) +
                                     count_rows(delete_files, IcebergContent::kDeletionVector);
  TableMemory table_memory(memory, held_bytes, estimate_max_deleted_memory(max_deleted_count, row_count));
  DeleteReader reader(files, data_files, table_memory);
  std::erase_if(delete_files, [&](const IcebergEntry& entry) {
    return entry.content == IcebergContent::kEqualityDeletes ||
           (entry.content == IcebergContent::kDeletionVector && !reader.register_vector(entry));
  });
  std::erase_if(delete_files, [&](const IcebergEntry& entry) {
    return entry.content == IcebergContent::kPositionDeletes && !reader.may_apply(entry);
  });
  table_memory.resize_charge(
      0, estimate_bitmap_memory(count_rows(delete_files, IcebergContent::kPositionDeletes), row_count));
  // Each task reads one file.
  std::vector<std::span<const IcebergEntry>> tasks;
  for (const IcebergEntry& entry : delete_files) {
    const bool shares_file = !tasks.empty() && tasks.back().front().content == IcebergContent::kDeletionVector &&
                             tasks.back().front().path == entry.path;
    if (shares_file) {
      tasks.back() = {tasks.back().data(), tasks.back().size() + 1};
    } else {
      tasks.emplace_back(&entry, 1);
    }
  }
  files.create_task_runner(kDeleteTaskBytes).run_parallel(tasks.size(), [&](size_t index) {
    if (tasks[index].front().content == IcebergContent::kDeletionVector) {
      reader.read_vectors(tasks[index]);
    } else {
      reader.read_position_deletes(tasks[index].front());
    }
  });
  return reader.take_deleted_rows();
}

}  // namespace exactsplit
