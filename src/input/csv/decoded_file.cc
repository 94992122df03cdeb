#include "input/csv/decoded_file.h"

#include <iconv.h>
#include <unistd.h>

#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "common/canonical_json.h"
#include "common/error.h"
#include "common/hash.h"
#include "input/csv/decompression.h"
#include "input/csv/temporary_file_pool.h"
#include "input/inventory/csv_limits.h"

namespace exactsplit {
namespace {

// The unit of checksums.
constexpr uint64_t kPageBytes = uint64_t{64} << 10;
// Such content is accepted at any disk limit, because each read can afford to decode it.
constexpr uint64_t kMaxUnstoredBytes = uint64_t{4} << 20;

class Utf8Converter {
 public:
  Utf8Converter(const FileReader& reader, const std::string& encoding)
      : reader_(reader), encoding_(encoding), descriptor_(iconv_open("UTF-8", encoding.c_str())) {
    if (reinterpret_cast<intptr_t>(descriptor_) == -1) throw_internal("iconv lacks the encoding {}", encoding);
  }
  Utf8Converter(const Utf8Converter&) = delete;
  Utf8Converter& operator=(const Utf8Converter&) = delete;
  ~Utf8Converter() { iconv_close(descriptor_); }

  // An empty `chunk` ends the input. A character may span two chunks.
  Bytes convert_chunk(ByteView chunk) {
    constexpr size_t kMaxExpansion = 4;
    pending_ += chunk;
    Bytes text(kMaxExpansion * pending_.size(), '\0');
    char* input = pending_.data();
    char* output = text.data();
    size_t input_size = pending_.size();
    size_t output_size = text.size();
    const bool has_failed = iconv(descriptor_, &input, &input_size, &output, &output_size) == SIZE_MAX;
    offset_ += pending_.size() - input_size;
    if (has_failed && (errno != EINVAL || chunk.empty())) {
      reader_.throw_invalid(
          fmt::format("the text at byte_offset={} is not valid in input.csv.encoding={}", offset_, encoding_));
    }
    pending_.erase(0, pending_.size() - input_size);
    text.resize(text.size() - output_size);
    return text;
  }

 private:
  const FileReader& reader_;
  const std::string& encoding_;
  iconv_t descriptor_;
  Bytes pending_;
  uint64_t offset_ = 0;
};

class DecodedFile final : public DecodedContent {
 public:
  DecodedFile(arrow::Compression::type compression, std::string encoding)
      : compression_(compression), encoding_(std::move(encoding)) {}
  DecodedFile(const DecodedFile&) = delete;
  DecodedFile& operator=(const DecodedFile&) = delete;
  ~DecodedFile() override { pool_.remove_file(file_.lock()); }

  [[nodiscard]] uint64_t get_content_size() const override { return size_; }

  // The file occupies no memory. This charge makes the cache close the files of finished jobs.
  [[nodiscard]] uint64_t estimate_memory_bytes() const override { return (uint64_t{1} << 20) + size_ / 64; }

  void write_content(const FileReader& reader, uint64_t prefix_size) {
    const std::shared_ptr<TemporaryFile> file = open_temporary_file(reader);
    bool has_room = true;
    decode_pages(reader, prefix_size, *file, [&](uint64_t offset, ByteView page) {
      size_ = offset + page.size();
      check_decoded_size(reader, size_);
      checksums_.push_back(compute_checksum(page));
      // The content may turn out not to fit at all.
      has_room = has_room && pool_.try_grow_file(*file, size_, /*displaces_sharer=*/false);
      while (has_room && !page.empty()) {
        const ssize_t size = ::write(file->descriptor, page.data(), page.size());
        if (size == 0 || (size < 0 && errno != EINTR)) throw_io_error(reader, size == 0 ? EIO : errno);
        page.remove_prefix(std::max<ssize_t>(size, 0));
      }
    });
    // Two partial files could keep each other from ever being complete.
    if (!has_room) pool_.remove_file(file);
    if (pool_.is_limit_strict() && size_ > std::max(pool_.get_disk_limit(), kMaxUnstoredBytes)) {
      throw_refused(
          "cannot decode file {}: its text has {} bytes, but --disk-limit is {} bytes; raise --disk-limit to at least "
          "{}MiB, or save the file as "
          "UTF-8, plain or in gzip",
          quote_text(reader.get_uri()), size_, pool_.get_disk_limit(), ((size_ - 1) >> 20) + 1);
    }
  }

  void read_content(const FileReader& reader, uint64_t offset, std::span<char> destination) const override {
    const std::shared_ptr<TemporaryFile> file = open_temporary_file(reader);
    if (try_read_pages(*file, offset, destination)) return;
    const std::lock_guard lock(repair_mutex_);
    if (try_read_pages(*file, offset, destination)) return;
    // `destination` is filled from memory, because the disk may corrupt or reject the rewritten pages too.
    const bool has_room = pool_.try_grow_file(*file, size_, /*displaces_sharer=*/true);
    const uint64_t end_offset = (offset + destination.size() + kPageBytes - 1) / kPageBytes * kPageBytes;
    const uint64_t expected_size = has_room ? size_ : std::min(size_, end_offset);
    uint64_t decoded_size = 0;
    decode_pages(reader, expected_size, *file, [&](uint64_t page_offset, ByteView page) {
      if (compute_checksum(page) != checksums_[page_offset / kPageBytes]) return;
      decoded_size += page.size();
      copy_overlap(page_offset, page, offset, destination);
      if (!has_room) return;
      [[maybe_unused]] const ssize_t size = ::pwrite(file->descriptor, page.data(), page.size(), page_offset);
    });
    if (decoded_size != expected_size)
      throw_unavailable("cannot decode file {} again: its content differs", quote_text(reader.get_uri()));
  }

 private:
  // Returns an empty file if the pool has closed the previous one.
  std::shared_ptr<TemporaryFile> open_temporary_file(const FileReader& reader) const {
    const std::lock_guard lock(file_mutex_);
    std::shared_ptr<TemporaryFile> file = file_.lock();
    try {
      if (!file) file_ = file = pool_.create_file();
    } catch (const std::system_error& error) {
      throw_io_error(reader, error.code().value());
    }
    file->last_use_time = TemporaryFile::Clock::now();
    return file;
  }

  [[noreturn]] static void throw_io_error(const FileReader& reader, int error_number) {
    throw_unavailable("cannot decode file {} into the temporary directory (TMPDIR): {}", quote_text(reader.get_uri()),
                      std::generic_category().message(error_number));
  }

  static void copy_overlap(uint64_t page_offset, ByteView page, uint64_t offset, std::span<char> destination) {
    const uint64_t begin = std::max(page_offset, offset);
    const uint64_t end = std::min(page_offset + page.size(), offset + destination.size());
    if (begin < end) page.copy(&destination[begin - offset], end - begin, begin - page_offset);
  }

  // Calls write_page(offset, page) for each page that begins before `prefix_size`, and records the use of `file`.
  template <typename PageWriter>
  void decode_pages(const FileReader& reader, uint64_t prefix_size, TemporaryFile& file, PageWriter write_page) const {
    const auto start_time = TemporaryFile::Clock::now();
    const auto consume_page = [&](uint64_t page_offset, ByteView content) {
      write_page(page_offset, content);
      file.last_use_time = TemporaryFile::Clock::now();
      file.write_duration = file.last_use_time.load() - start_time;
    };
    std::optional<Utf8Converter> converter;
    if (!encoding_.empty()) converter.emplace(reader, encoding_);
    uint64_t offset = 0;
    Bytes page;
    const auto append_text = [&](ByteView text) {
      while (!text.empty() && offset < prefix_size) {
        const size_t size = std::min(text.size(), kPageBytes - page.size());
        page += text.substr(0, size);
        text.remove_prefix(size);
        if (page.size() < kPageBytes) break;
        consume_page(std::exchange(offset, offset + kPageBytes), page);
        page.clear();
      }
      return offset < prefix_size;
    };
    decompress_file(reader, compression_, [&](ByteView chunk) {
      return converter ? append_text(converter->convert_chunk(chunk)) : append_text(chunk);
    });
    if (converter && offset < prefix_size) append_text(converter->convert_chunk({}));
    if (!page.empty()) consume_page(offset, page);
  }

  // Returns false if a page is unreadable or has a wrong checksum.
  [[nodiscard]] bool try_read_pages(const TemporaryFile& file, uint64_t offset, std::span<char> destination) const {
    Bytes page;
    for (uint64_t index = offset / kPageBytes; index * kPageBytes < offset + destination.size(); ++index) {
      page.resize(std::min(kPageBytes, size_ - index * kPageBytes));
      if (std::cmp_not_equal(::pread(file.descriptor, page.data(), page.size(), index * kPageBytes), page.size()) ||
          compute_checksum(page) != checksums_[index])
        return false;
      copy_overlap(index * kPageBytes, page, offset, destination);
    }
    return true;
  }

  arrow::Compression::type compression_;
  std::string encoding_;
  TemporaryFilePool& pool_ = TemporaryFilePool::get_instance();
  mutable std::mutex file_mutex_;
  mutable std::weak_ptr<TemporaryFile> file_;
  uint64_t size_ = 0;
  std::vector<uint64_t> checksums_;  // For each page.
  mutable std::mutex repair_mutex_;
};

}  // namespace

std::shared_ptr<const DecodedContent> decode_to_temporary_file(const FileReader& reader,
                                                               arrow::Compression::type compression,
                                                               const std::string& encoding, uint64_t prefix_size) {
  const auto file = std::make_shared<DecodedFile>(compression, encoding);
  file->write_content(reader, prefix_size);
  return file;
}

bool is_disk_limit_refusal(const Error& error) {
  return error.get_kind() == ErrorKind::kRefused && error.get_cause() == ErrorCause::kUnspecified &&
         std::string_view(error.what()).find(" --disk-limit ") != std::string_view::npos;
}

}  // namespace exactsplit
