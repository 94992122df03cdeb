#include "input/tables/table_storage.h"

#include <arrow/buffer.h>
#include <arrow/io/interfaces.h>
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

// Lets libparquet read a FileReader. It keeps the first Error, whose kind a Status would lose.
class ArrowFile final : public arrow::io::RandomAccessFile {
 public:
  explicit ArrowFile(const FileReader& reader) : reader_(reader) {}

  void rethrow_error() const {
    if (error_) std::rethrow_exception(error_);
  }

  arrow::Status Close() override { return arrow::Status::OK(); }
  [[nodiscard]] bool closed() const override { return false; }
  [[nodiscard]] arrow::Result<int64_t> Tell() const override { return position_; }
  arrow::Result<int64_t> GetSize() override { return static_cast<int64_t>(reader_.get_size()); }
  arrow::Status Seek(int64_t position) override {
    position_ = position;
    return arrow::Status::OK();
  }
  arrow::Result<int64_t> Read(int64_t size, void* destination) override {
    try {
      reader_.read_into(position_, {static_cast<char*>(destination), static_cast<size_t>(size)});
    } catch (const Error& error) {
      if (!error_) error_ = std::current_exception();
      return arrow::Status::IOError(error.what());
    }
    position_ += size;
    return size;
  }
  arrow::Result<std::shared_ptr<arrow::Buffer>> Read(int64_t size) override {
    if (size < 0 || std::cmp_greater(size, reader_.get_size())) return arrow::Status::IOError("invalid size ", size);
    Bytes bytes(size, '\0');
    ARROW_RETURN_NOT_OK(Read(size, bytes.data()));
    return arrow::Buffer::FromString(std::move(bytes));
  }

 private:
  const FileReader& reader_;
  int64_t position_ = 0;
  std::exception_ptr error_;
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

arrow::Status consume_batches(const std::shared_ptr<ArrowFile>& file, std::span<const std::string_view> column_paths,
                              const std::function<void(const arrow::RecordBatch&)>& consume) {
  parquet::ArrowReaderProperties properties(/*use_threads=*/false);
  properties.set_pre_buffer(false);
  properties.set_batch_size(4096);
  parquet::arrow::FileReaderBuilder builder;
  ARROW_RETURN_NOT_OK(builder.Open(file));
  ARROW_ASSIGN_OR_RAISE(const auto reader, builder.properties(properties)->Build());
  const std::vector<int> leaf_indices = select_leaves(*reader->parquet_reader()->metadata()->schema(), column_paths);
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
                         const std::function<void(const arrow::RecordBatch&)>& consume) {
  reader.run_with_version_check([&] {
    const auto file = std::make_shared<ArrowFile>(reader);
    arrow::Status status;
    try {
      status = consume_batches(file, column_paths, consume);
    } catch (const parquet::ParquetException& exception) {
      status = arrow::Status::Invalid(exception.what());
    }
    file->rethrow_error();
    if (!status.ok()) reader.throw_invalid("it is not valid Parquet: " + status.message());
  });
}

}  // namespace exactsplit
