#pragma once

#include <gmock/gmock.h>

#include <fstream>
#include <future>
#include <optional>

#include "cache/cache.h"
#include "input/dataset.h"
#include "input/inspection/file_inspection.h"
#include "unit/error_matcher.h"
#include "unit/store/minio_server.h"
#include "unit/temporary_directory.h"

namespace exactsplit {

using Numbers = std::vector<std::optional<double>>;
using Texts = std::vector<std::string>;

inline auto is_refused(const std::string& text) { return throws_error(ErrorKind::kRefused, text); }
inline auto is_unavailable(const std::string& text) { return throws_error(ErrorKind::kUnavailable, text); }

class FourThreadRunner : public TaskRunner {
 public:
  void run_parallel(size_t count, const std::function<void(size_t)>& function) override {
    std::array<std::future<void>, 4> results;
    for (size_t first = 0; first < results.size(); ++first) {
      results[first] = std::async(std::launch::async, [&, first] {
        for (size_t index = first; index < count; index += results.size()) function(index);
      });
    }
    for (std::future<void>& result : results) result.get();
  }
};

// Reads a column, with nullopt for missing values, and checks the contract of each batch.
inline Numbers read_numbers(const Dataset& dataset, const std::string& name, std::optional<RowRange> rows = {}) {
  Numbers numbers;
  const auto append_values = [&](auto values) {
    EXPECT_TRUE(!values.empty() && values.size() <= kMaxBatchRows);
    for (const double value : values) {
      if (value == 0 && std::signbit(value)) ADD_FAILURE() << "-0 at offset " << numbers.size();
      numbers.push_back(std::isnan(value) ? std::nullopt : std::optional(value));
    }
  };
  dataset.read_numbers(name, rows.value_or(RowRange{0, dataset.get_row_count()}),
                       [&](uint64_t offset, NumericBatch batch) {
                         EXPECT_EQ(offset, numbers.size());
                         std::visit(append_values, batch);
                       });
  return numbers;
}

// Reads a column, and checks that its texts are distinct, used, and in order of first occurrence.
inline Texts read_texts(const Dataset& dataset, const std::string& name, std::optional<RowRange> rows = {}) {
  const TextColumn column = dataset.read_texts(name, rows.value_or(RowRange{0, dataset.get_row_count()}));
  Texts texts;
  size_t distinct_count = 0;
  for (const uint32_t code : column.codes) {
    if (code == distinct_count) ++distinct_count;
    texts.push_back(column.texts.at(code));
  }
  EXPECT_EQ(distinct_count, column.texts.size());
  EXPECT_EQ(std::set(column.texts.begin(), column.texts.end()).size(), column.texts.size());
  return texts;
}

template <typename Value>
std::vector<Value> slice_rows(const std::vector<Value>& values, RowRange rows) {
  return {values.begin() + rows.begin, values.begin() + rows.end};
}

// A job whose input is a temporary directory, which is also the data directory.
class InputTest : public testing::Test {
 protected:
  InputTest() { job_.input.paths = {directory_.get_path()}; }

  [[nodiscard]] std::filesystem::path get_path(const std::string& name) const { return directory_.get_path() / name; }

  // Overwrites an existing file in place.
  void write_file(const std::string& name, ByteView content) const {
    std::filesystem::create_directories(get_path(name).parent_path());
    std::ofstream(get_path(name), std::ios::binary) << content;
  }

  Inventory pin_input() { return build_inventory(job_.input, storage_, runner_); }

  Dataset open_dataset(const Inventory& inventory) {
    return {std::make_shared<Inventory>(decode_inventory(encode_inventory(inventory))), job_, storage_, job_cache_,
            runner_};
  }

  Dataset open_dataset() { return open_dataset(pin_input()); }

  TemporaryDirectory directory_;
  InputStorage storage_{directory_.get_path(), get_test_s3_client()};
  Job job_;
  FourThreadRunner runner_;
  Cache cache_{{.memory_bytes = uint64_t{256} << 20}};
  JobCache job_cache_{cache_};
};

}  // namespace exactsplit
