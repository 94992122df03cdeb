#include "worker/retention/content_collector.h"

#include "common/hash.h"
#include "model/job.h"
#include "store/content_object.h"
#include "worker/retention/reference_scan.h"

namespace exactsplit {
namespace {

constexpr size_t kChunkSize = size_t{1} << 20;
// The payload, the encoded object, and the bodies of an S3 request.
constexpr uint64_t kCopyCount = 4;
// Followed by the name of a copy in the trash, once its run has removed the object's keys. Until then, that run may
// still remove a newer object at those keys, so no other run removes the copy.
const std::string kDetachedPrefix = "gc/detached/";

const std::map<std::string, GarbageKind> kKindsByPrefix = {{"inventories/", GarbageKind::kInventories},
                                                           {"listings/", GarbageKind::kListings},
                                                           {"manifests/", GarbageKind::kManifests}};

// `name` is "KEY,RUN_ID" or "KEY,TIME_MS".
std::string get_content_key(const std::string& name) { return name.substr(0, name.rfind(',')); }

class ContentCollector {
 public:
  explicit ContentCollector(GcRun& run) : run_(run), store_(run.store) {}

  void collect_objects() {
    std::set<std::string> old_keys;
    std::set<std::string> duplicated_keys;
    for (const auto& [prefix, kind] : kKindsByPrefix) list_candidates(prefix, old_keys, duplicated_keys);
    const std::set<std::string> garbage_keys = select_unreferenced_keys(run_, std::move(old_keys));
    for (const std::string& key : duplicated_keys) {
      if (!garbage_keys.contains(key)) remove_duplicate(key);
    }
    for (const std::string& key : garbage_keys) move_to_trash(key);
    if (!run_.options.is_dry_run) resolve_trash();
    for (const auto& [prefix, kind] : kKindsByPrefix) {
      if (!run_.is_selected(kind)) continue;
      run_.process_entries(kUsePrefix + prefix, [this](const StoreEntry& entry) {
        if (parse_use_time(entry.key) < run_.options.cutoff_time_ms)
          run_.remove_object(entry.key, GarbageKind::kLeftovers);
      });
    }
    run_.process_entries(kClaimPrefix, [this](const StoreEntry& entry) {
      if (is_abandoned(entry)) run_.remove_object(entry.key, GarbageKind::kInterruptedRuns);
    });
  }

 private:
  [[nodiscard]] bool is_selected_key(const std::string& key) const {
    const auto kind = kKindsByPrefix.find(key.substr(0, key.find('/') + 1));
    return kind != kKindsByPrefix.end() && run_.is_selected(kind->second);
  }

  void list_candidates(const std::string& prefix, std::set<std::string>& old_keys,
                       std::set<std::string>& duplicated_keys) {
    std::map<std::string, bool> is_old_by_key;
    for (const StoreEntry& entry : store_.list(prefix)) is_old_by_key[entry.key] = run_.is_old(entry);
    for (const StoreEntry& copy : store_.list(kRetainedPrefix + prefix)) {
      const auto [entry, is_only_copy] = is_old_by_key.try_emplace(copy.key.substr(kRetainedPrefix.size()), true);
      entry->second = entry->second && run_.is_old(copy);
      if (!is_only_copy && entry->second) duplicated_keys.insert(entry->first);
    }
    for (const auto& [key, is_old] : is_old_by_key) {
      if (is_old && is_selected_key(key) && is_digest(key.substr(prefix.size()))) old_keys.insert(key);
    }
  }

  bool has_equal_durable_copy(const std::string& key) {
    const auto reservation = run_.options.reserve_memory(kCopyCount * kChunkSize);
    const auto object = verify_object(store_, key, kChunkSize);
    const auto copy = verify_object(store_, kRetainedPrefix + key, kChunkSize, ReadBarrier::kDurable);
    if (!object || !copy || object->size != copy->size) return false;
    // Their checksums may have different seeds.
    ObjectReader reader(store_, *object, kChunkSize);
    ObjectReader copy_reader(store_, *copy, kChunkSize);
    while (const std::optional<ByteView> chunk = reader.read_chunk()) {
      if (*chunk != copy_reader.read_bytes(chunk->size())) return false;
    }
    return true;
  }

  // The retained copy stays, because backups rely on its position.
  void remove_duplicate(const std::string& key) {
    const std::string claim_key = kClaimPrefix + key + run_suffix_;
    if (!run_.options.is_dry_run) store_.put_without_barrier(claim_key, "");
    bool is_duplicate = false;
    run_.try_read("both copies of key=" + key, [&] { is_duplicate = has_equal_durable_copy(key); });
    if (is_duplicate) run_.remove_object(key, GarbageKind::kDuplicates);
    if (!run_.options.is_dry_run) store_.remove(claim_key);
  }

  // Returns false if the source is absent or defective.
  bool copy_object(const std::string& source_key, const std::string& destination_key) {
    const auto reservation =
        run_.options.reserve_memory(kCopyCount * get_content_object_size(store_, source_key).value_or(0));
    std::optional<Bytes> bytes;
    run_.try_read("key=" + source_key, [&] { bytes = read_content_object(store_, source_key); });
    if (bytes) put_content_object(store_, destination_key, *bytes);
    return bytes.has_value();
  }

  void move_to_trash(const std::string& key) {
    const GarbageTotals totals{1,
                               store_.get_size(key).value_or(0) + store_.get_size(kRetainedPrefix + key).value_or(0)};
    if (run_.options.is_dry_run) return add_totals(key, totals);
    if (!copy_object(key, kTrashPrefix + key + run_suffix_)) return;
    store_.remove(key);
    store_.remove(kRetainedPrefix + key);
    store_.put_without_barrier(kDetachedPrefix + key + run_suffix_, "");
    trashed_totals_[key] = totals;
  }

  void add_totals(const std::string& key, GarbageTotals totals) {
    run_.add_totals(kKindsByPrefix.at(key.substr(0, key.find('/') + 1)), totals);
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

  // Restores or removes the copies of all runs. The listings precede the scan, so that follows their removals.
  void resolve_trash() {
    std::set<std::string> detached_names;
    for (const StoreEntry& entry : store_.list(kDetachedPrefix))
      detached_names.insert(entry.key.substr(kDetachedPrefix.size()));
    const std::vector<StoreEntry> copies = store_.list(kTrashPrefix);
    std::set<std::string> selected_keys;
    for (const StoreEntry& copy : copies) {
      if (std::string key = get_content_key(copy.key.substr(kTrashPrefix.size())); is_selected_key(key))
        selected_keys.insert(std::move(key));
    }
    const std::set<std::string> garbage_keys = select_unreferenced_keys(run_, std::move(selected_keys));
    for (const StoreEntry& copy : copies) {
      const std::string name = copy.key.substr(kTrashPrefix.size());
      const std::string key = get_content_key(name);
      if (!garbage_keys.contains(key) && !copy_object(copy.key, kRetainedPrefix + key)) continue;
      if (!detached_names.contains(name) && !is_abandoned(copy)) continue;
      if (name != key + run_suffix_) run_.remove_object(copy.key, GarbageKind::kInterruptedRuns);
      store_.remove(copy.key);
    }
    for (const std::string& name : detached_names) store_.remove(kDetachedPrefix + name);
    for (const auto& [key, totals] : trashed_totals_) {
      if (garbage_keys.contains(key)) add_totals(key, totals);
    }
  }

  GcRun& run_;
  Store& store_;
  const std::string run_suffix_ = "," + encode_hex(generate_random_bytes(8));
  std::map<std::string, GarbageTotals> trashed_totals_;
};

}  // namespace

void collect_content_objects(GcRun& run) { ContentCollector(run).collect_objects(); }

}  // namespace exactsplit
