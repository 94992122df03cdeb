#include "input/tables/table_storage.h"

#include <arrow/buffer.h>
#include <arrow/io/interfaces.h>
#include <arrow/memory_pool.h>
#include <arrow/record_batch.h>
#include <parquet/arrow/reader.h>
#include <parquet/file_reader.h>
#include <parquet/schema.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <filesystem>

#include "common/canonical_json.h"
#include "common/file.h"
#include "input/io/file_operation.h"
#include "input/io/input_path.h"
#include "input/paths/file_uri.h"
#include "store/s3_client.h"

namespace exactsplit {
namespace {

constexpr int64_t kStreamBufferBytes = int64_t{1} << 20;
constexpr uint64_t kBatchBytes = uint64_t{512} << 10;
constexpr uint64_t kMaxRecordBatchRows = 4096;

// Keeps the first Error of libparquet's calls of this file's classes, whose kind a Status would lose.
class ErrorRecorder {
 public:
  arrow::Status run_function(const std::function<void()>& function) {
    try {
      function();
      return arrow::Status::OK();
    } catch (const Error& error) {
      if (!error_) error_ = std::current_exception();
      return arrow::Status::IOError(error.what());
    }
  }

  void rethrow_error() const {
    if (error_) std::rethrow_exception(error_);
  }

 private:
  std::exception_ptr error_;
};

// Charges each of libparquet's buffers before it is allocated. Not thread-safe.
class ChargedPool final : public arrow::ProxyMemoryPool {
 public:
  ChargedPool(const ChargeResizer& resize_charge, ErrorRecorder& errors)
      : ProxyMemoryPool(arrow::system_memory_pool()), resize_charge_(resize_charge), errors_(errors) {}
  ChargedPool(const ChargedPool&) = delete;
  ChargedPool& operator=(const ChargedPool&) = delete;
  ~ChargedPool() override { release_bytes(size_bytes_); }

  void set_max_bytes(uint64_t size_bytes) { max_bytes_ = size_bytes; }

  arrow::Status add_bytes(uint64_t size_bytes) {
    const uint64_t old_bytes = std::exchange(size_bytes_, size_bytes_ + size_bytes);
    return errors_.run_function([&] { resize_charge_(old_bytes, size_bytes_, max_bytes_); });
  }

  arrow::Status Allocate(int64_t size, int64_t alignment, uint8_t** output) override {
    ARROW_RETURN_NOT_OK(add_bytes(size));
    return ProxyMemoryPool::Allocate(size, alignment, output);
  }
  arrow::Status Reallocate(int64_t old_size, int64_t new_size, int64_t alignment, uint8_t** buffer) override {
    ARROW_RETURN_NOT_OK(add_bytes(new_size));
    ARROW_RETURN_NOT_OK(ProxyMemoryPool::Reallocate(old_size, new_size, alignment, buffer));
    release_bytes(old_size);
    return arrow::Status::OK();
  }
  void Free(uint8_t* buffer, int64_t size, int64_t alignment) override {
    ProxyMemoryPool::Free(buffer, size, alignment);
    release_bytes(size);
  }

 private:
  void release_bytes(uint64_t size_bytes) {
    const uint64_t old_bytes = std::exchange(size_bytes_, size_bytes_ - size_bytes);
    resize_charge_(old_bytes, size_bytes_, max_bytes_);
  }

  const ChargeResizer& resize_charge_;
  ErrorRecorder& errors_;
  uint64_t size_bytes_ = 0;
  uint64_t max_bytes_ = 0;
};

// Lets libparquet read a FileReader.
class ArrowFile final : public arrow::io::RandomAccessFile {
 public:
  ArrowFile(const FileReader& reader, ChargedPool& pool, ErrorRecorder& errors)
      : reader_(reader), pool_(pool), errors_(errors) {}

  arrow::Status Close() override { return arrow::Status::OK(); }
  [[nodiscard]] bool closed() const override { return false; }
  [[nodiscard]] arrow::Result<int64_t> Tell() const override { return position_; }
  arrow::Result<int64_t> GetSize() override { return static_cast<int64_t>(reader_.get_size()); }
  arrow::Status Seek(int64_t position) override {
    position_ = position;
    return arrow::Status::OK();
  }
  arrow::Result<int64_t> Read(int64_t size, void* destination) override {
    ARROW_RETURN_NOT_OK(errors_.run_function(
        [&] { reader_.read_into(position_, {static_cast<char*>(destination), static_cast<size_t>(size)}); }));
    position_ += size;
    return size;
  }
  // Only the footer is read in this way. Its parsed form is outside the pool.
  arrow::Result<std::shared_ptr<arrow::Buffer>> Read(int64_t size) override {
    constexpr uint64_t kMemoryPerFooterByte = 16;
    if (size < 0 || std::cmp_greater(size, reader_.get_size())) return arrow::Status::IOError("invalid size ", size);
    ARROW_RETURN_NOT_OK(pool_.add_bytes(kMemoryPerFooterByte * size));
    Bytes bytes(size, '\0');
    ARROW_RETURN_NOT_OK(Read(size, bytes.data()));
    return arrow::Buffer::FromString(std::move(bytes));
  }

 private:
  const FileReader& reader_;
  ChargedPool& pool_;
  ErrorRecorder& errors_;
  int64_t position_ = 0;
};

std::vector<int> select_leaves(const parquet::SchemaDescriptor& schema, std::span<const std::string_view> paths) {
  std::vector<int> leaf_indices;
  for (int index = 0; index < schema.num_columns(); ++index) {
    const std::string leaf_path = schema.Column(index)->path()->ToDotString() + '.';
    const auto is_ancestor = [&](std::string_view path) {
      return leaf_path.starts_with(path) && leaf_path[path.size()] == '.';
    };
    if (std::ranges::any_of(paths, is_ancestor)) leaf_indices.push_back(index);
  }
  return leaf_indices;
}

struct ReadShape {
  uint64_t batch_rows = kMaxRecordBatchRows;
  uint64_t max_bytes = 0;  // If each column chunk is one page.
};

ReadShape choose_read_shape(const parquet::FileMetaData& metadata, const std::vector<int>& leaf_indices) {
  constexpr uint64_t kMaxChunkBytes = INT32_MAX;
  ReadShape shape;
  for (int group_index = 0; group_index < metadata.num_row_groups(); ++group_index) {
    const auto group = metadata.RowGroup(group_index);
    uint64_t stored_bytes = 0;
    uint64_t decoded_bytes = 0;
    for (const int leaf_index : leaf_indices) {
      const auto chunk = group->ColumnChunk(leaf_index);
      stored_bytes += std::min<uint64_t>(chunk->total_compressed_size(), kMaxChunkBytes);
      decoded_bytes += std::min<uint64_t>(chunk->total_uncompressed_size(), kMaxChunkBytes);
    }
    const uint64_t row_bytes = 1 + decoded_bytes / std::max<int64_t>(group->num_rows(), 1);
    shape.batch_rows = std::min(shape.batch_rows, 1 + kBatchBytes / row_bytes);
    // A dictionary page is copied once more.
    shape.max_bytes = std::max(shape.max_bytes, stored_bytes + 2 * decoded_bytes);
  }
  return shape;
}

arrow::Status consume_batches(const std::shared_ptr<ArrowFile>& file, ChargedPool& pool,
                              std::span<const std::string_view> column_paths,
                              const std::function<void(const arrow::RecordBatch&)>& consume) {
  parquet::ReaderProperties file_properties(&pool);
  file_properties.enable_buffered_stream();
  file_properties.set_buffer_size(kStreamBufferBytes);
  parquet::arrow::FileReaderBuilder builder;
  ARROW_RETURN_NOT_OK(builder.Open(file, file_properties));
  const std::shared_ptr<parquet::FileMetaData> metadata = builder.raw_reader()->metadata();
  const std::vector<int> leaf_indices = select_leaves(*metadata->schema(), column_paths);
  const ReadShape shape = choose_read_shape(*metadata, leaf_indices);
  pool.set_max_bytes(shape.max_bytes);
  parquet::ArrowReaderProperties properties(/*use_threads=*/false);
  properties.set_pre_buffer(false);
  properties.set_batch_size(static_cast<int64_t>(shape.batch_rows));
  ARROW_ASSIGN_OR_RAISE(const auto reader, builder.memory_pool(&pool)->properties(properties)->Build());
  for (int group = 0; group < reader->num_row_groups(); ++group) {
    ARROW_ASSIGN_OR_RAISE(const auto batches, reader->GetRecordBatchReader({group}, leaf_indices));
    for (const auto& batch : *batches) {
      ARROW_RETURN_NOT_OK(batch.status());
      ARROW_RETURN_NOT_OK((*batch)->ValidateFull());
      consume(**batch);
    }
  }
  return arrow::Status::OK();
}

// Returns nothing if `path` is absent.
std::optional<struct stat> find_path_status(const std::string& path) {
  const FileOperationScope scope(path);
  struct stat status{};
  if (::stat(path.c_str(), &status) == 0) return status;
  if (errno == ENOENT || errno == ENOTDIR) return std::nullopt;
  const std::error_code error(errno, std::generic_category());
  check_read_permission(path, {});
  throw_unavailable("cannot read file {}: {}", quote_text(path), error.message());
}

std::vector<DirectoryEntry> list_prefix(const InputStorage& storage, const std::string& uri) {
  const S3Location prefix = parse_s3_uri(uri.ends_with('/') ? uri : uri + '/');
  std::vector<DirectoryEntry> entries;
  for (const S3ObjectInfo& object : storage.get_s3_client().list_objects(prefix)) {
    const std::string name = object.key.substr(prefix.key.size());
    if (name.empty() || name.find('/') != std::string::npos) continue;
    entries.push_back(
        {name, std::chrono::floor<std::chrono::milliseconds>(object.modification_time).time_since_epoch().count()});
  }
  return entries;
}

}  // namespace

std::string resolve_table_uri(std::string_view base_uri, std::string_view location) {
  if (location.find('\0') != std::string_view::npos)
    throw_refused("cannot resolve the table location {}: it has a NUL character", quote_text(location));
  for (const std::string_view scheme : {"s3://", "s3a://", "s3n://"}) {
    if (location.starts_with(scheme)) return fmt::format("{}{}", kS3Scheme, location.substr(scheme.size()));
  }
  for (const std::string_view prefix : {"file://localhost/", "file:///"}) {
    if (location.starts_with(prefix)) return std::string(location.substr(prefix.size() - 1));
  }
  if (location.starts_with("file:/") && !location.starts_with("file://")) return std::string(location.substr(5));
  if (location.starts_with('/')) return std::string(location);
  if (const size_t scheme_end = location.find(":/");
      scheme_end != std::string_view::npos && location.find('/') > scheme_end) {
    throw_refused("cannot resolve the table location {}: expected a path, or the scheme file, s3, s3a or s3n",
                  quote_text(location));
  }
  while (location.starts_with("./")) location.remove_prefix(2);
  return fmt::format("{}{}{}", base_uri, base_uri.ends_with('/') ? "" : "/", location);
}

std::vector<DirectoryEntry> list_table_directory(const InputStorage& storage, const std::string& uri) {
  check_input_scope(uri, storage);
  if (uri.starts_with(kS3Scheme)) return list_prefix(storage, uri);
  const std::optional<struct stat> directory = find_path_status(uri);
  if (!directory || !S_ISDIR(directory->st_mode)) return {};
  check_read_permission(uri, {});
  std::vector<DirectoryEntry> entries;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(uri, error), end; !error && entry != end; entry.increment(error)) {
    if (std::error_code link_error; storage.scope && entry->is_symlink(link_error))
      check_input_scope(entry->path(), storage);
    const std::optional<struct stat> status = find_path_status(entry->path());
    if (status && S_ISREG(status->st_mode))
      entries.push_back(
          {entry->path().filename(), status->st_mtim.tv_sec * 1000 + status->st_mtim.tv_nsec / 1'000'000});
  }
  if (error) throw_unavailable("cannot list directory {}: {}", quote_text(uri), error.message());
  std::ranges::sort(entries, {}, &DirectoryEntry::name);
  return entries;
}

std::optional<Bytes> read_table_file(const InputStorage& storage, const std::string& uri) {
  check_input_scope(uri, storage);
  if (uri.starts_with(kS3Scheme)) return storage.get_s3_client().get_object(parse_s3_uri(uri));
  check_read_permission(uri, {});
  const FileOperationScope scope(uri);
  if (storage.scope && !find_path_status(uri)) return std::nullopt;
  return read_file(InputPath(uri, storage).get_path());
}

std::optional<FileStatus> find_table_file_status(const InputStorage& storage, const std::string& uri) {
  try {
    return fetch_file_status(uri, storage);
  } catch (const Error& error) {
    if (error.get_cause() == ErrorCause::kForbidden) throw;
    const bool is_absent = uri.starts_with(kS3Scheme) ? error.get_kind() == ErrorKind::kRefused &&
                                                            !storage.get_s3_client().head_object(parse_s3_uri(uri))
                                                      : !find_path_status(uri);
    if (is_absent) return std::nullopt;
    check_read_permission(uri, {});
    throw;
  }
}

std::unique_ptr<FileReader> open_table_file(const InputStorage& storage, const std::string& uri) {
  const std::optional<FileStatus> status = find_table_file_status(storage, uri);
  return status ? open_file(uri, *status, storage) : nullptr;
}

void read_record_batches(const FileReader& reader, std::span<const std::string_view> column_paths,
                         const ChargeResizer& resize_charge,
                         const std::function<void(const arrow::RecordBatch&)>& consume) {
  reader.run_with_version_check([&] {
    ErrorRecorder errors;
    ChargedPool pool(resize_charge, errors);
    arrow::Status status;
    try {
      status = consume_batches(std::make_shared<ArrowFile>(reader, pool, errors), pool, column_paths, consume);
    } catch (const parquet::ParquetException& exception) {
      status = arrow::Status::Invalid(exception.what());
    }
    errors.rethrow_error();
    if (!status.ok()) reader.throw_invalid("it is not valid Parquet: " + status.message());
  });
}

}  // namespace exactsplit
