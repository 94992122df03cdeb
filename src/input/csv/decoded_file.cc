#include "input/csv/decoded_file.h"

#include <fcntl.h>
#include <iconv.h>
#include <unistd.h>

#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "common/canonical_json.h"
#include "common/error.h"
#include "common/hash.h"
#include "input/csv/csv_limits.h"
#include "input/csv/decompression.h"

namespace exactsplit {
namespace {

// The unit of checksums.
constexpr uint64_t kPageBytes = uint64_t{64} << 10;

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
  DecodedFile(const FileReader& reader, arrow::Compression::type compression, std::string encoding)
      : compression_(compression), encoding_(std::move(encoding)) {
    std::error_code error;
    std::string path = std::filesystem::temp_directory_path(error) / "exactsplit-XXXXXX";
    if (error) throw_io_error(reader, error.value());
    descriptor_ = ::mkostemp(path.data(), O_CLOEXEC);
    if (descriptor_ < 0) throw_io_error(reader, errno);
    ::unlink(path.c_str());
  }
  DecodedFile(const DecodedFile&) = delete;
  DecodedFile& operator=(const DecodedFile&) = delete;
  ~DecodedFile() override { ::close(descriptor_); }

  [[nodiscard]] uint64_t get_content_size() const override { return size_; }

  // The file occupies no memory. This charge makes the cache bound the open descriptors and the disk space.
  [[nodiscard]] uint64_t estimate_memory_bytes() const override { return (uint64_t{1} << 20) + size_ / 64; }

  void write_content(const FileReader& reader, uint64_t prefix_size) {
    decode_pages(reader, prefix_size, [&](uint64_t offset, ByteView page) {
      size_ = offset + page.size();
      check_decoded_size(reader, size_);
      checksums_.push_back(compute_checksum(page));
      while (!page.empty()) {
        const ssize_t size = ::write(descriptor_, page.data(), page.size());
        if (size == 0 || (size < 0 && errno != EINTR)) throw_io_error(reader, size == 0 ? EIO : errno);
        page.remove_prefix(std::max<ssize_t>(size, 0));
      }
    });
  }

  void read_content(const FileReader& reader, uint64_t offset, std::span<char> destination) const override {
    if (try_read_pages(offset, destination)) return;
    const std::lock_guard lock(repair_mutex_);
    if (try_read_pages(offset, destination)) return;
    // `destination` is filled from memory, because the disk may corrupt or reject the rewritten pages too.
    uint64_t decoded_size = 0;
    decode_pages(reader, size_, [&](uint64_t page_offset, ByteView page) {
      if (compute_checksum(page) != checksums_[page_offset / kPageBytes]) return;
      decoded_size += page.size();
      copy_overlap(page_offset, page, offset, destination);
      [[maybe_unused]] const ssize_t size = ::pwrite(descriptor_, page.data(), page.size(), page_offset);
    });
    if (decoded_size != size_)
      throw_unavailable("cannot decode file {} again: its content differs", quote_text(reader.get_uri()));
  }

 private:
  [[noreturn]] static void throw_io_error(const FileReader& reader, int error_number) {
    throw_unavailable("cannot decode file {} into the temporary directory (TMPDIR): {}", quote_text(reader.get_uri()),
                      std::generic_category().message(error_number));
  }

  static void copy_overlap(uint64_t page_offset, ByteView page, uint64_t offset, std::span<char> destination) {
    const uint64_t begin = std::max(page_offset, offset);
    const uint64_t end = std::min(page_offset + page.size(), offset + destination.size());
    if (begin < end) page.copy(&destination[begin - offset], end - begin, begin - page_offset);
  }

  // Calls consume_page(offset, page) for each page that begins before `prefix_size`.
  template <typename PageConsumer>
  void decode_pages(const FileReader& reader, uint64_t prefix_size, PageConsumer consume_page) const {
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
  [[nodiscard]] bool try_read_pages(uint64_t offset, std::span<char> destination) const {
    Bytes page;
    for (uint64_t index = offset / kPageBytes; index * kPageBytes < offset + destination.size(); ++index) {
      page.resize(std::min(kPageBytes, size_ - index * kPageBytes));
      if (std::cmp_not_equal(::pread(descriptor_, page.data(), page.size(), index * kPageBytes), page.size()) ||
          compute_checksum(page) != checksums_[index])
        return false;
      copy_overlap(index * kPageBytes, page, offset, destination);
    }
    return true;
  }

  arrow::Compression::type compression_;
  std::string encoding_;
  int descriptor_ = -1;
  uint64_t size_ = 0;
  std::vector<uint64_t> checksums_;  // For each page.
  mutable std::mutex repair_mutex_;
};

}  // namespace

std::shared_ptr<const DecodedContent> decode_to_temporary_file(const FileReader& reader,
                                                               arrow::Compression::type compression,
                                                               const std::string& encoding, uint64_t prefix_size) {
  const auto file = std::make_shared<DecodedFile>(reader, compression, encoding);
  file->write_content(reader, prefix_size);
  return file;
}

}  // namespace exactsplit
