#include "input/csv/decoded_file.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <random>

#include "unit/input/memory_file_reader.h"

namespace exactsplit {
namespace {

// Returns a path to the one unlinked temporary file of this process that has `size` bytes.
std::filesystem::path find_temporary_file(uint64_t size) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code error;
    if (std::filesystem::read_symlink(entry, error).filename().string().starts_with("exactsplit-") &&
        std::filesystem::file_size(entry, error) == size)
      return entry;
  }
  throw_internal("no temporary file has size={}", size);
}

TEST(DecodedFileTest, ReturnsTheOriginalContentAfterTheTemporaryFileIsCorrupted) {
  std::mt19937 random(1);
  Bytes content(700'001, '\0');
  for (char& character : content) character = static_cast<char>('a' + random() % 26);
  const MemoryFileReader reader("a.csv", content);
  const auto decoded = decode_to_temporary_file(reader, arrow::Compression::UNCOMPRESSED, "iso-8859-1", UINT64_MAX);
  ASSERT_EQ(decoded->get_content_size(), content.size());
  const std::filesystem::path path = find_temporary_file(content.size());
  for (int round = 0; round < 40; ++round) {
    const size_t corrupt_offset = round == 0 ? content.size() - 1 : random() % content.size();
    if (round % 4 == 3) {
      std::filesystem::resize_file(path, corrupt_offset);
    } else {
      std::fstream(path, std::ios::in | std::ios::out).seekp(corrupt_offset).put('!');
    }
    const size_t offset = random() % (corrupt_offset + 1);
    Bytes actual(corrupt_offset + 1 - offset, '\0');
    decoded->read_content(reader, offset, actual);
    ASSERT_TRUE(actual == content.substr(offset, actual.size())) << "round=" << round;
    std::ifstream file(path);
    ASSERT_TRUE(Bytes(std::istreambuf_iterator<char>(file), {}) == content) << "no repair in round=" << round;
  }
}

}  // namespace
}  // namespace exactsplit
