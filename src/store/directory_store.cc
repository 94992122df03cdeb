#include "store/directory_store.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <mutex>
#include <ranges>
#include <set>

#include "common/file.h"
#include "common/hash.h"
#include "common/mount.h"
#include "store/object_format.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxCachedDirectoryCount = 4096;

class DirectoryStore final : public Store {
 public:
  DirectoryStore(const fs::path& root, std::string marker_key)
      : root_(fs::absolute(root)), marker_key_(std::move(marker_key)) {}

  bool put_encoded_object(const std::string& key, ByteView object, PutMode mode) override {
    bool is_created = mode == PutMode::kReplace;
    if (mode == PutMode::kReplace) {
      replace_file(prepare_path(key), object);
    } else if (contains(key)) {
      sync_parent_directory(get_path(key));
    } else {
      is_created = create_file_if_absent(prepare_path(key), object);
    }
    // The volume may have been unmounted, or unmounted and mounted again, during the write.
    check_root();
    if (!contains(key)) {
      throw_unavailable("cannot write \"{}\" in store \"{}\": the object has disappeared", key, root_.string());
    }
    return is_created;
  }

  // A writer syncs the content and the ancestors before it links the file, so only the file's entry can be volatile.
  std::optional<Bytes> get(const std::string& key) override {
    std::optional<Bytes> object = read_object(key);
    if (!object) return std::nullopt;
    run_barrier(key);
    return decode_object(key, std::move(*object));
  }

  std::optional<Bytes> get_without_barrier(const std::string& key) override {
    std::optional<Bytes> object = read_object(key);
    if (!object) return std::nullopt;
    try {
      return decode_object(key, std::move(*object));
    } catch (const Error&) {
      check_root();  // A restore in place may be copying the file.
      throw;
    }
  }

  std::optional<EncodedObject> open_encoded_object(const std::string& key, ReadBarrier barrier) override {
    const std::optional<uint64_t> size = get_size(key);
    if (!size) return std::nullopt;
    if (barrier == ReadBarrier::kDurable) run_barrier(key);
    if (barrier == ReadBarrier::kNone) check_root();  // The size may be that of a partial copy.
    return EncodedObject{*size, std::bind_front(&DirectoryStore::read_range, this, key)};
  }

  std::optional<uint64_t> get_size(const std::string& key) override {
    std::error_code error;
    if (const uint64_t size = fs::file_size(get_path(key), error); !error) return size;
    revalidate_directories(key);
    if (const uint64_t size = fs::file_size(get_path(key), error); !error) return size;
    if (error != std::errc::is_a_directory) check_error(error, "stat", key);
    return std::nullopt;
  }

  void visit_entries(const std::string& prefix, bool /*is_probe*/, const EntryVisitor& visit_entry) override {
    validate_key_prefix(prefix);
    revalidate_directories(prefix);
    visit_directory(prefix.substr(0, prefix.rfind('/') + 1), prefix, visit_entry);
    check_root();
  }

  std::vector<StoreEntry> list(const std::string& prefix) override {
    std::vector<StoreEntry> entries;
    visit_entries(prefix, /*is_probe=*/false, [&](const StoreEntry& entry) { entries.push_back(entry); });
    std::ranges::sort(entries, {}, &StoreEntry::key);
    // A directory scan can return a concurrently replaced file twice.
    entries.erase(std::ranges::unique(entries, {}, &StoreEntry::key).begin(), entries.end());
    return entries;
  }

  void overwrite(const std::string& key, ByteView bytes) override {
    replace_file(prepare_path(key), encode_object(bytes), {.is_durable = false});
  }

  void remove(const std::string& key) override {
    std::error_code error;
    if (contains(key)) fs::remove(get_path(key), error);
    check_error(error, "remove", key);
  }

  void remove_empty_directories(const std::string& prefix) override {
    validate_key_prefix(prefix);
    std::vector<fs::path> directories{root_ / prefix};
    std::error_code error;
    for (fs::recursive_directory_iterator file(root_ / prefix, error); !error && file != fs::end(file);
         file.increment(error)) {
      if (file->is_directory(error)) directories.push_back(file->path());
    }
    for (const fs::path& directory : directories | std::views::reverse) ::rmdir(directory.c_str());
  }

  void check_put_if_absent() override {
    const std::string key = "checks/" + encode_hex(generate_random_bytes(8));
    const auto put = [&] { return create_file_if_absent(prepare_path(key), encode_object(""), {.is_durable = false}); };
    const bool is_write_once = put() && !put();
    remove(key);
    if (!is_write_once) throw_refused("cannot use store \"{}\": link replaced an existing file", root_.string());
  }

  void check_readable() override {
    if (!marker_key_.empty()) std::ignore = read_object(marker_key_);
    check_root();
  }

 private:
  [[nodiscard]] fs::path get_path(const std::string& key) const {
    validate_key(key);
    return root_ / key;
  }

  void run_barrier(const std::string& key) const {
    try {
      sync_parent_directory(get_path(key));
    } catch (const Error& error) {
      throw BarrierError(error);
    }
    check_root();
  }

  // Returns the path of `key`, after creating its directories durably.
  fs::path prepare_path(const std::string& key) {
    fs::path path = get_path(key);
    check_root();
    if (marker_key_.empty() && !has_root_) {
      create_directories_durably(root_);
      has_root_ = true;
    }
    for (size_t end = key.find('/'); end != std::string::npos; end = key.find('/', end + 1)) {
      prepare_directory(key.substr(0, end));
    }
    return path;
  }

  void prepare_directory(const std::string& directory_key) {
    std::error_code error;
    const bool is_created = fs::create_directory(root_ / directory_key, error);
    check_error(error, "create directory", directory_key);
    if (const std::lock_guard lock(mutex_); !is_created && durable_directories_.contains(directory_key)) return;
    sync_parent_directory(root_ / directory_key);
    const std::lock_guard lock(mutex_);
    if (durable_directories_.size() >= kMaxCachedDirectoryCount) durable_directories_.clear();
    durable_directories_.insert(directory_key);
  }

  [[nodiscard]] std::optional<Bytes> read_object(const std::string& key) const {
    std::optional<Bytes> object = read_file(get_path(key));
    if (object) return object;
    revalidate_directories(key);
    return read_file(get_path(key));
  }

  // Opens the file for each range, so that a slow client holds no descriptor of the store.
  [[nodiscard]] bool read_range(const std::string& key, uint64_t offset, std::span<char> destination) const {
    std::ifstream file(get_path(key), std::ios::binary);
    if (file.seekg(static_cast<std::streamoff>(offset)).read(destination.data(), std::ssize(destination))) return true;
    if (!file.eof()) check_error({errno, std::generic_category()}, "read", key);
    return false;
  }

  void revalidate_directories(const std::string& key) const {
    revalidate_ancestors(root_.string() + '/' + key, root_.native().size());
    check_root();
  }

  // `directory_key` is empty or ends with '/'.
  void visit_directory(const std::string& directory_key, const std::string& prefix,
                       const EntryVisitor& visit_entry) const {
    std::error_code error;
    for (fs::directory_iterator file(root_ / directory_key, error); !error && file != fs::directory_iterator();
         file.increment(error)) {
      const std::string name = file->path().filename();
      const std::string key = directory_key + name;
      if (!is_valid_key(key) || !key.starts_with(prefix)) continue;
      std::error_code file_error;
      if (file->is_directory(file_error)) {
        visit_directory(key + '/', prefix, visit_entry);
      } else if (const auto time = file->last_write_time(file_error); !file_error) {
        visit_entry({key, std::chrono::file_clock::to_sys(time)});
      }
      check_error(file_error, "stat", key);
    }
    check_error(error, "list", directory_key);
  }

  // Throws for any error but a missing file.
  void check_error(const std::error_code& error, std::string_view operation, const std::string& key) const {
    if (error == std::errc::no_such_file_or_directory) return check_root();
    if (error)
      throw_unavailable("cannot {} \"{}\" in store \"{}\": {}", operation, key, root_.string(), error.message());
  }

  void check_root() const {
    std::error_code error;
    if (!marker_key_.empty() && !fs::is_regular_file(root_ / marker_key_, error)) {
      throw_unavailable("cannot access store \"{}\": \"{}\": {}; check that the store's volume is mounted",
                        root_.string(), marker_key_, error.message());
    }
    if (has_root_ && !fs::is_directory(root_, error)) {
      throw_unavailable("cannot access store \"{}\": the directory no longer exists", root_.string());
    }
  }

  const fs::path root_;
  const std::string marker_key_;
  std::atomic<bool> has_root_ = false;
  std::mutex mutex_;
  std::set<std::string> durable_directories_;  // See remove_empty_directories.
};

}  // namespace

std::unique_ptr<Store> open_directory_store(const fs::path& root, const std::string& marker_key) {
  return std::make_unique<DirectoryStore>(root, marker_key);
}

}  // namespace exactsplit
