#include "blocks/segment_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <map>
#include <utility>
#include <vector>

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

class OpenFile {
 public:
  OpenFile(const fs::path& path, int flags, IoMode mode = IoMode::kBuffered)
      : descriptor_(::open(path.c_str(), flags | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK, S_IRUSR | S_IWUSR)) {
    if (descriptor_ >= 0) set_mode(mode);
  }
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  ~OpenFile() {
    if (descriptor_ >= 0) ::close(descriptor_);
  }

  [[nodiscard]] int get_descriptor() const { return descriptor_; }
  void set_mode(IoMode mode) const { ::fcntl(descriptor_, F_SETFL, mode == IoMode::kDirect ? O_DIRECT : 0); }

  [[nodiscard]] std::error_code write_parts(std::span<const iovec> parts, uint64_t offset) const {
    uint64_t size = 0;
    for (const iovec& part : parts) size += part.iov_len;
    const ssize_t result =
        descriptor_ < 0 ? -1 : ::pwritev(descriptor_, parts.data(), std::ssize(parts), static_cast<off_t>(offset));
    if (std::cmp_equal(result, size)) return {};
    return {result < 0 ? errno : ENOSPC, std::generic_category()};
  }

  [[nodiscard]] std::error_code write_bytes(Bytes bytes, uint64_t offset) const {
    const iovec part{bytes.data(), bytes.size()};
    return write_parts({&part, 1}, offset);
  }

  void punch_hole(uint64_t offset, uint64_t size) const {
    ::fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
                static_cast<off_t>(size));
  }

 private:
  int descriptor_;
};

}  // namespace

std::optional<LoadedSegment> load_segment_file(const fs::path& path) {
  constexpr uint32_t kTypicalBlockCount = 300;
  const OpenFile file(path, O_RDONLY);
  struct stat status{};
  if (::fstat(file.get_descriptor(), &status) != 0) return std::nullopt;
  ::posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_RANDOM);
  Bytes bytes;
  for (const uint32_t block_count : {kTypicalBlockCount, kMaxSegmentBlockCount}) {
    bytes.assign(get_table_entry_offset(block_count), '\0');
    if (::pread(file.get_descriptor(), bytes.data(), bytes.size(), 0) < 0) return std::nullopt;
    if (bytes.find_first_not_of('\0', bytes.size() - kTableEntryBytes) == Bytes::npos) break;
  }
  return LoadedSegment{parse_segment_table(bytes, status.st_size).value_or(SegmentTable()),
                       static_cast<uint64_t>(status.st_blocks) * 512,
                       status.st_mtim.tv_sec * 1000 + status.st_mtim.tv_nsec / 1'000'000};
}

std::error_code create_segment_file(const fs::path& path, const InputLabel& label) {
  Bytes header = encode_segment_header(label);
  return OpenFile(path, O_WRONLY | O_CREAT | O_EXCL).write_bytes(std::move(header), 0);
}

std::error_code append_blocks(const fs::path& path, std::span<const TableEntry> entries,
                              std::span<const SharedBuffer> contents, IoMode mode) {
  std::vector<iovec> parts;
  Bytes table_bytes;
  for (size_t index = 0; index < entries.size(); ++index) {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): pwritev only reads it.
    parts.push_back({const_cast<std::byte*>(contents[index]->data()), pad_block_size(entries[index].size)});
    table_bytes += encode_table_entry(entries[index]);
  }
  const OpenFile file(path, O_WRONLY, mode);
  if (const std::error_code error = file.write_parts(parts, entries.front().offset)) return error;
  file.set_mode(IoMode::kBuffered);
  return file.write_bytes(std::move(table_bytes), get_table_entry_offset(entries.front().table_index));
}

void sync_segment_path(const fs::path& path) { ::fsync(OpenFile(path, O_RDONLY).get_descriptor()); }

void erase_stored_block(const fs::path& path, const TableEntry& entry) {
  const OpenFile file(path, O_WRONLY);
  std::ignore = file.write_bytes(encode_erased_entry(), get_table_entry_offset(entry.table_index));
  file.punch_hole(entry.offset, pad_block_size(entry.size));
}

std::optional<uint64_t> release_unused_space(const fs::path& path, std::vector<TableEntry> entries) {
  const OpenFile file(path, O_WRONLY);
  struct stat status{};
  if (::fstat(file.get_descriptor(), &status) != 0) return std::nullopt;
  std::ranges::sort(entries, {}, &TableEntry::offset);
  uint64_t offset = kSegmentDataOffset;
  for (const TableEntry& entry : entries) {
    if (entry.offset > offset) file.punch_hole(offset, entry.offset - offset);
    offset = std::max(offset, entry.offset + pad_block_size(entry.size));
  }
  if (std::cmp_greater(status.st_size, offset)) file.punch_hole(offset, status.st_size - offset);
  // The modification time is that of the segment's last use.
  const std::array times{status.st_atim, status.st_mtim};
  ::futimens(file.get_descriptor(), times.data());
  if (::fstat(file.get_descriptor(), &status) != 0) return std::nullopt;
  return static_cast<uint64_t>(status.st_blocks) * 512;
}

bool is_file_range_missing(const fs::path& path, uint64_t end_offset) {
  struct stat status{};
  if (::lstat(path.c_str(), &status) != 0) return errno == ENOENT || errno == ENOTDIR;
  return std::cmp_less(status.st_size, end_offset);
}

void read_stored_blocks(std::span<const fs::path* const> paths, std::span<FileRead> reads, IoMode mode) {
  std::map<const fs::path*, OpenFile> files;
  for (size_t index = 0; index < reads.size(); ++index) {
    const OpenFile& file = files.try_emplace(paths[index], *paths[index], O_RDONLY, mode).first->second;
    reads[index].descriptor = file.get_descriptor();
  }
  read_file_ranges(reads);
}

bool read_cached_block(const fs::path& path, const TableEntry& entry, Buffer& content) {
  const iovec part{content.data(), entry.size};
  return std::cmp_equal(::preadv2(OpenFile(path, O_RDONLY).get_descriptor(), &part, 1, entry.offset, RWF_NOWAIT),
                        entry.size);
}

void advise_block_read(const fs::path& path, const TableEntry& entry) {
  ::posix_fadvise(OpenFile(path, O_RDONLY).get_descriptor(), entry.offset, entry.size, POSIX_FADV_WILLNEED);
}

}  // namespace exactsplit
