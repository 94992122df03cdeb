#include "worker/retention/content_collector.h"

#include <ranges>

#include "common/hash.h"
#include "model/job.h"
#include "store/content_generations.h"
#include "store/content_object.h"
#include "worker/retention/reference_scan.h"

namespace exactsplit {
namespace {

// The encoded object, the stored one that is compared with it, and the bodies of an S3 request.
constexpr uint64_t kCopyCount = 4;
// Followed by the name of a copy in the trash, once its run has removed the object's keys. Until then, that run may
// still remove a newer object at those keys, so no other run removes the copy.
const std::string kDetachedPrefix = "gc/detached/";

const std::map<std::string, GarbageKind> kKindsByPrefix = {{"inventories/", GarbageKind::kInventories},
                                                           {"listings/", GarbageKind::kListings},
                                                           {"manifests/", GarbageKind::kManifests}};

// `name` is "KEY,RUN_ID" or "KEY,TIME_MS".
std::string get_content_key(const std::string& name) { return name.substr(0, name.rfind(',')); }

// Returns nothing unless `key` is that of a content object.
std::optional<GarbageKind> find_content_kind(const std::string& key) {
  const auto kind = kKindsByPrefix.find(key.substr(0, key.find('/') + 1));
  if (kind == kKindsByPrefix.end() || !is_digest(key.substr(kind->first.size()))) return std::nullopt;
  return kind->second;
}

class ContentCollector {
 public:
  explicit ContentCollector(GcRun& run) : run_(run), store_(run.store) {}

  void collect_objects() {
    const std::set<std::string> unreferenced_keys = select_unreferenced_keys(run_, list_old_keys());
    if (run_.options.is_dry_run) {
      for (const std::string& key : unreferenced_keys) add_totals(key, list_removable_keys(key, UINT64_MAX));
    } else {
      std::map<std::string, uint64_t> generations;
      for (const std::string& key : unreferenced_keys) generations[key] = end_current_generation(store_, key);
      for (const std::string& key : select_unreferenced_keys(run_, unreferenced_keys))
        move_to_trash(key, generations.at(key));
      resolve_trash();
    }
    run_.process_entries(kUsePrefix, [this](const StoreEntry& entry) {
      if (is_selected_key(get_content_key(entry.key.substr(kUsePrefix.size()))) && is_old_use(run_, entry))
        run_.remove_object(entry.key, GarbageKind::kLeftovers);
    });
  }

 private:
  using SizesByKey = std::map<std::string, uint64_t>;

  [[nodiscard]] bool is_selected_key(const std::string& key) const {
    const std::optional<GarbageKind> kind = find_content_kind(key);
    return kind && run_.is_selected(*kind);
  }

  // Returns the selected objects of which every copy is old.
  std::set<std::string> list_old_keys() {
    std::set<std::string> keys;
    std::set<std::string> recent_keys;
    for (const auto& [prefix, kind] : kKindsByPrefix) {
      if (!run_.is_selected(kind)) continue;
      for (const StoreEntry& copy : list_content_copies(store_, prefix)) {
        if (find_content_kind(copy.key)) (run_.is_old(copy) ? keys : recent_keys).insert(copy.key);
      }
    }
    for (const std::string& key : recent_keys) keys.erase(key);
    return keys;
  }

  // Returns the copies of the generations up to `last_generation`.
  SizesByKey list_removable_keys(const std::string& key, uint64_t last_generation) {
    std::vector<std::string> store_keys = {key, kRetainedPrefix + key};
    for (const GenerationCopy& copy : list_generation_copies(store_, key)) {
      if (copy.generation <= last_generation) store_keys.push_back(copy.get_store_key());
    }
    SizesByKey sizes;
    for (const std::string& store_key : store_keys) {
      if (const std::optional<uint64_t> size = run_.get_own_object_size(store_key)) sizes.emplace(store_key, *size);
    }
    return sizes;
  }

  // Returns false, without calling `use_object`, if the source is absent or defective.
  bool load_object(const std::string& source_key, const std::function<void(ByteView)>& use_object) {
    const auto reservation =
        run_.options.reserve_memory(kCopyCount * get_content_object_size(store_, source_key).value_or(0));
    std::optional<Bytes> object;
    run_.try_read("key=" + source_key, [&] { object = read_encoded_content(store_, source_key); });
    if (object) use_object(*object);
    return object.has_value();
  }

  void move_to_trash(const std::string& key, uint64_t last_generation) {
    const SizesByKey sizes = list_removable_keys(key, last_generation);
    bool is_moved = false;
    load_object(key, [&](ByteView object) {
      const std::string trash_key = kTrashPrefix + key + run_suffix_;
      bool is_copied = true;
      try {
        put_encoded_content(store_, trash_key, object);
      } catch (const Error& error) {
        if (error.get_kind() != ErrorKind::kUnavailable) throw;
        // On a full store, the copy needs the space of the object. The failed put may have taken long.
        is_copied = false;
        if (select_unreferenced_keys(run_, {key}).empty()) return;
      }
      for (const std::string& store_key : sizes | std::views::keys) store_.remove(store_key);
      if (!is_copied) put_encoded_content(store_, trash_key, object);
      is_moved = true;
    });
    if (!is_moved) return;
    store_.put_without_barrier(kDetachedPrefix + key + run_suffix_, "");
    trashed_sizes_[key] = sizes;
  }

  bool restore_object(const std::string& trash_key, const std::string& key) {
    return load_object(trash_key, [&](ByteView object) {
      for (const std::string& store_key : {kRetainedPrefix + key, key}) put_encoded_content(store_, store_key, object);
      protect_content_object(store_, key);
    });
  }

  void add_totals(const std::string& key, const SizesByKey& sizes) {
    GarbageTotals totals{.count = 1};
    for (const uint64_t size : sizes | std::views::values) totals.size_bytes += size;
    if (const auto kind = find_content_kind(key); kind && !sizes.empty()) run_.add_totals(*kind, totals);
  }

  // Only the user can tell that the run which wrote `entry` has ended.
  bool is_abandoned(const StoreEntry& entry) {
    if (!run_.is_old(entry)) return false;
    if (run_.is_selected(GarbageKind::kInterruptedRuns)) return true;
    run_.add_warning(fmt::format(
        "kept key={}: another gc is running or was interrupted; if none is running, use --include interrupted-runs",
        entry.key));
    return false;
  }

  // Returns the objects whose keys are `prefix`, followed by "KEY,RUN_ID".
  std::vector<StoreEntry> list_run_entries(const std::string& prefix) {
    std::vector<StoreEntry> entries = store_.list(prefix);
    std::erase_if(entries, [&](const StoreEntry& entry) {
      return !find_content_kind(get_content_key(entry.key.substr(prefix.size())));
    });
    return entries;
  }

  // Restores or removes the copies of all runs. The listings precede the scan, so that follows their removals.
  void resolve_trash() {
    std::set<std::string> detached_names;
    for (const StoreEntry& entry : list_run_entries(kDetachedPrefix))
      detached_names.insert(entry.key.substr(kDetachedPrefix.size()));
    const std::vector<StoreEntry> copies = list_run_entries(kTrashPrefix);
    std::set<std::string> selected_keys;
    for (const StoreEntry& copy : copies) {
      if (std::string key = get_content_key(copy.key.substr(kTrashPrefix.size())); is_selected_key(key))
        selected_keys.insert(std::move(key));
    }
    const std::set<std::string> garbage_keys = select_unreferenced_keys(run_, std::move(selected_keys));
    for (const StoreEntry& copy : copies) {
      const std::string name = copy.key.substr(kTrashPrefix.size());
      const std::string key = get_content_key(name);
      if (!garbage_keys.contains(key) && !restore_object(copy.key, key)) continue;
      if (!detached_names.contains(name) && !is_abandoned(copy)) continue;
      if (name == key + run_suffix_) {
        store_.remove(copy.key);
      } else {
        run_.remove_object(copy.key, GarbageKind::kInterruptedRuns);
      }
    }
    for (const std::string& name : detached_names) std::ignore = run_.remove_own_object(kDetachedPrefix + name);
    for (const auto& [key, sizes] : trashed_sizes_) {
      if (garbage_keys.contains(key)) add_totals(key, sizes);
    }
  }

  GcRun& run_;
  Store& store_;
  const std::string run_suffix_ = "," + encode_hex(generate_random_bytes(8));
  std::map<std::string, SizesByKey> trashed_sizes_;
};

}  // namespace

void collect_content_objects(GcRun& run) { ContentCollector(run).collect_objects(); }

}  // namespace exactsplit
