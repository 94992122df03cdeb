#include "input/listing/input_snapshot.h"

#include "unit/input/input_fixture.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

// The parameter says whether the input is a local:// path.
class InputSnapshotTest : public InputTest, public testing::WithParamInterface<bool> {
 protected:
  using Change = std::function<void(int attempt)>;

  // Writes 12 rows.
  void write_parts(const std::string& directory, int part_count) const {
    for (int index = 0; index < part_count; ++index) {
      std::string content = "x\n";
      for (int row = 0; row < 12 / part_count; ++row) content += fmt::format("{}\n", index * 12 + row);
      write_file(fmt::format("{}/{}.csv", directory, index), content);
    }
  }

  void switch_link(const std::string& target) const {
    fs::create_directory_symlink(target, get_path("new_link"));
    fs::rename(get_path("new_link"), get_path("input"));
  }

  // Calls `change` before the file with `file_index` is pinned.
  uint64_t count_rows(size_t file_index, const Change& change) {
    int attempt = 0;
    const auto pin_files = [&](const Texts& uris, const ListedStatuses& /*statuses*/) {
      std::vector<InputFile> files;
      for (const std::string& uri : uris) {
        if (files.size() == file_index) change(attempt++);
        files.push_back(inspect_file(uri, {}, storage_, runner_));
      }
      return files;
    };
    const Texts paths = {GetParam() ? "local://input" : get_path("input").string()};
    uint64_t row_count = 0;
    for (const InputFile& file : pin_input_snapshot(paths, storage_, kLatestReaderVersion, pin_files))
      row_count += file.row_count;
    return row_count;
  }
};

INSTANTIATE_TEST_SUITE_P(, InputSnapshotTest, testing::Bool());

TEST_P(InputSnapshotTest, RepeatsAfterRewriteIntoMoreFiles) {
  for (const size_t file_index : {0, 1, 2}) {
    fs::remove_all(get_path("input"));
    write_parts("input", 3);
    EXPECT_EQ(count_rows(file_index,
                         [&](int attempt) {
                           if (attempt == 0) write_parts("input", 6);
                         }),
              12);
  }
}

TEST_P(InputSnapshotTest, RepeatsAfterSwitchOfLink) {
  write_parts("old", 3);
  write_parts("more_files", 6);
  for (const char* name : {"0", "1", "2"}) write_file(fmt::format("same_names/{}.csv", name), "x\n1\n");
  for (const auto& [target, row_count] : {std::pair("more_files", 12), {"same_names", 3}}) {
    for (const size_t file_index : {0, 1, 2}) {
      switch_link("old");
      EXPECT_EQ(count_rows(file_index, [&](int) { switch_link(target); }), row_count) << target << file_index;
    }
  }
}

TEST_P(InputSnapshotTest, AcceptsInputThatKeepsGainingFiles) {
  write_parts("input", 3);
  EXPECT_EQ(count_rows(0, [&](int attempt) { write_file(fmt::format("input/new{}.csv", attempt), "x\n1\n"); }), 14);
}

TEST_P(InputSnapshotTest, RefusesRewriteAmongAddedFiles) {
  write_parts("input", 3);
  const auto change_input = [&](int attempt) {
    attempt < 2 ? write_file(fmt::format("input/new{}.csv", attempt), "x\n1\n") : write_parts("input", 6);
  };
  EXPECT_THAT([&] { count_rows(0, change_input); }, is_refused("changed during each of 3 attempts"));
}

TEST_P(InputSnapshotTest, RefusesInputThatKeepsChanging) {
  write_parts("input", 3);
  EXPECT_THAT([&] { count_rows(2, [&](int) { write_parts("input", 3); }); }, is_refused("0.csv"));
}

}  // namespace
}  // namespace exactsplit
