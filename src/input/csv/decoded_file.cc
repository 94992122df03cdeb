#include "input/csv/decoded_file.h"

#include <arrow/buffer.h>
#include <arrow/io/compressed.h>
#include <arrow/util/compression.h>
#include <fcntl.h>
#include <iconv.h>
#include <unistd.h>

#include <optional>

#include "common/canonical_json.h"
#include "common/error.h"
#include "input/csv/csv_limits.h"

namespace exactsplit {
namespace {

constexpr uint64_t kChunkBytes = uint64_t{1} << 20;

// Reads ahead, because Arrow's decompressor requests less than an efficient read of S3.
class FileStream final : public arrow::io::InputStream {
 public:
  explicit FileStream(const FileReader& reader) : reader_(reader) {}

  arrow::Status Close() override { return arrow::Status::OK(); }
  [[nodiscard]] bool closed() const override { return false; }
  [[nodiscard]] arrow::Result<int64_t> Tell() const override { return offset_ - unread_.size(); }

  arrow::Result<int64_t> Read(int64_t max_size, void* destination) override {
    return take_bytes(max_size).copy(static_cast<char*>(destination), max_size);
  }

  arrow::Result<std::shared_ptr<arrow::Buffer>> Read(int64_t max_size) override {
    return arrow::Buffer::FromString(Bytes(take_bytes(max_size)));
  }

 private:
  ByteView take_bytes(size_t max_size) {
    if (unread_.empty()) {
      const uint64_t read_size = std::max<uint64_t>(kChunkBytes, reader_.get_efficient_read_size());
      buffer_ = reader_.read_bytes(offset_, std::min(read_size, reader_.get_size() - offset_));
      offset_ += buffer_.size();
      unread_ = buffer_;
    }
    const ByteView bytes = unread_.substr(0, max_size);
    unread_.remove_prefix(bytes.size());
    return bytes;
  }

  const FileReader& reader_;
  uint64_t offset_ = 0;
  Bytes buffer_;
  ByteView unread_;
};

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
  explicit DecodedFile(const FileReader& reader) {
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
  [[nodiscard]] uint64_t estimate_memory_bytes() const override { return kChunkBytes + size_ / 64; }

  void append_text(const FileReader& reader, ByteView text) {
    size_ += text.size();
    check_decoded_size(reader, size_);
    while (!text.empty()) text.remove_prefix(check_transfer(reader, ::write(descriptor_, text.data(), text.size())));
  }

  void read_content(const FileReader& reader, uint64_t offset, std::span<char> destination) const override {
    for (size_t size = 0; size < destination.size();)
      size +=
          check_transfer(reader, ::pread(descriptor_, &destination[size], destination.size() - size, offset + size));
  }

 private:
  [[noreturn]] static void throw_io_error(const FileReader& reader, int error_number) {
    throw_unavailable("cannot decode file {} into the temporary directory (TMPDIR): {}", quote_text(reader.get_uri()),
                      std::generic_category().message(error_number));
  }

  static size_t check_transfer(const FileReader& reader, ssize_t size) {
    if (size == 0 || (size < 0 && errno != EINTR)) throw_io_error(reader, size == 0 ? EIO : errno);
    return std::max<ssize_t>(size, 0);
  }

  int descriptor_ = -1;
  uint64_t size_ = 0;
};

}  // namespace

std::shared_ptr<const DecodedContent> decode_to_temporary_file(const FileReader& reader,
                                                               arrow::Compression::type compression,
                                                               const std::string& encoding, uint64_t prefix_size) {
  const auto take_value = [&](auto result) {
    if (!result.ok())
      reader.throw_invalid("the compressed stream is corrupt or truncated: " + result.status().message());
    return result.MoveValueUnsafe();
  };
  const std::unique_ptr<arrow::util::Codec> codec = take_value(arrow::util::Codec::Create(compression));
  std::shared_ptr<arrow::io::InputStream> stream = std::make_shared<FileStream>(reader);
  if (codec) stream = take_value(arrow::io::CompressedInputStream::Make(codec.get(), stream));
  std::optional<Utf8Converter> converter;
  if (!encoding.empty()) converter.emplace(reader, encoding);
  const auto file = std::make_shared<DecodedFile>(reader);
  Bytes buffer(kChunkBytes, '\0');
  while (file->get_content_size() < prefix_size) {
    const ByteView chunk(buffer.data(), take_value(stream->Read(buffer.size(), buffer.data())));
    converter ? file->append_text(reader, converter->convert_chunk(chunk)) : file->append_text(reader, chunk);
    if (chunk.empty()) break;
  }
  return file;
}

}  // namespace exactsplit
