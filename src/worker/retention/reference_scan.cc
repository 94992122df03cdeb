#include "worker/retention/reference_scan.h"

#include <charconv>

#include "input/listing/path_listing.h"
#include "store/content_object.h"
#include "worker/job_store/job_store.h"

namespace exactsplit {
namespace {

constexpr size_t kChunkSize = size_t{128} << 10;
constexpr size_t kDigestSize = 64;
const std::string kListingPrefix = "listings/";

class ReferenceScan {
 public:
  ReferenceScan(GcRun& run, std::set<std::string> keys) : run_(run), unreferenced_keys_(std::move(keys)) {}

  // A reference moves from an index entry to a record, and from a pin or a save marker to an outcome. The listings have
  // that order, so they find it at least once.
  std::set<std::string> select_keys() {
    run_.process_entries(kUsePrefix, [this](const StoreEntry& entry) {
      if (!is_old_use(run_, entry))
        mark_key(entry.key.substr(kUsePrefix.size(), entry.key.rfind(',') - kUsePrefix.size()));
    });
    run_.process_entries("active/", [this](const StoreEntry& entry) {
      scan_record(entry.key, entry.key.substr(entry.key.rfind(',') + 1));
    });
    run_.process_entries(kRecordPrefix, [this](const StoreEntry& entry) {
      scan_record(entry.key, extract_job_id(entry.key, kRecordPrefix));
    });
    if (!has_bundle_keys()) return std::move(unreferenced_keys_);
    run_.process_entries("prepared/", [this](const StoreEntry& entry) { mark_digests(entry.key); });
    run_.process_entries(kJobPrefix, [this](const StoreEntry& entry) {
      const bool is_pin = entry.key.ends_with("/pin") || entry.key.ends_with("/inventory");
      const std::string job_id = extract_job_id(entry.key, kJobPrefix);
      if (is_pin && is_job_id(job_id) && run_.get_job_state(job_id) == RetentionState::kUnfinished)
        scan_object(entry.key);
    });
    run_.process_entries(get_save_prefix(),
                         [this](const StoreEntry& entry) { check_save(extract_job_id(entry.key, get_save_prefix())); });
    run_.process_entries(kOutcomePrefix, [this](const StoreEntry& entry) {
      const std::string job_id = extract_job_id(entry.key, kOutcomePrefix);
      if (is_job_id(job_id) && run_.get_job_state(job_id) != RetentionState::kRemoved) scan_object(entry.key);
    });
    return std::move(unreferenced_keys_);
  }

 private:
  // Returns whether a manifest or an inventory is left.
  bool has_bundle_keys() {
    const std::scoped_lock lock(mutex_);
    return !unreferenced_keys_.empty() && !(unreferenced_keys_.begin()->starts_with(kListingPrefix) &&
                                            unreferenced_keys_.rbegin()->starts_with(kListingPrefix));
  }

  void mark_key(const std::string& key) {
    const std::scoped_lock lock(mutex_);
    unreferenced_keys_.erase(key);
  }

  void mark_all_keys(bool marks_listings) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(unreferenced_keys_,
                  [=](const std::string& key) { return key.starts_with(kListingPrefix) == marks_listings; });
  }

  // Any digest in an object counts as a reference, so the scan depends on no key of a job, a policy or a result.
  void mark_digests(ByteView text) {
    size_t digit_count = 0;
    for (size_t index = 0; index < text.size(); ++index) {
      const char character = text[index];
      const bool is_digit = (character >= '0' && character <= '9') || (character >= 'a' && character <= 'f');
      digit_count = is_digit ? digit_count + 1 : 0;
      if (digit_count < kDigestSize) continue;
      for (const char* prefix : {"manifests/", "inventories/"})
        mark_key(prefix + Bytes(text.substr(index + 1 - kDigestSize, kDigestSize)));
    }
  }

  void scan_object(const std::string& key) {
    if (!has_bundle_keys()) return;
    const bool is_readable = run_.try_read("all manifests and inventories", [&] {
      const std::optional<VerifiedObject> object = verify_object(run_.store, key, kChunkSize);
      if (!object) return;
      ObjectReader reader(run_.store, *object, kChunkSize);
      for (Bytes text; const std::optional<ByteView> chunk = reader.read_chunk();) {
        text.erase(0, text.size() - std::min(text.size(), kDigestSize));
        mark_digests(text.append(*chunk));
      }
    });
    if (!is_readable) mark_all_keys(/*marks_listings=*/false);
  }

  void scan_record(const std::string& key, const std::string& job_id) {
    const RetentionState state = run_.get_job_state(job_id);
    if (!is_job_id(job_id) || state == RetentionState::kRemoved) return;
    scan_object(key);
    if (state != RetentionState::kUnfinished) return;
    const bool is_readable = run_.try_read("all listings", [&] {
      const std::optional<VerifiedObject> object = verify_object(run_.store, key, kChunkSize);
      if (!object) return;
      const JobRecord record =
          read_job_record(run_.store, *object, kChunkSize, RecordContent::kWithoutDocuments, UINT64_MAX);
      if (!record.listing.empty()) mark_key(kListingPrefix + parse_listing_token(record.listing).digest);
    });
    if (!is_readable) mark_all_keys(/*marks_listings=*/true);
  }

  // A save that has found its manifest may store its outcome at any later time, and its marker names no digest.
  void check_save(const std::string& job_id) {
    if (run_.get_job_state(job_id) != RetentionState::kUnfinished) return;
    bool may_save = true;
    run_.try_read("all manifests and inventories", [&] {
      const auto record = run_.job_store->load_record(job_id, RecordContent::kWithoutDocuments);
      may_save = record && !run_.job_store->load_outcome(*record);
    });
    if (!may_save) return;
    run_.add_warning(fmt::format(
        "kept all manifests and inventories: job_id={} is saving its outcome; run gc again when it has ended", job_id));
    mark_all_keys(/*marks_listings=*/false);
  }

  GcRun& run_;
  std::mutex mutex_;
  std::set<std::string> unreferenced_keys_;
};

}  // namespace

std::string extract_job_id(const std::string& key, const std::string& prefix) {
  return key.substr(prefix.size(), kJobIdSize);
}

bool is_old_use(const GcRun& run, const StoreEntry& entry) {
  const std::string& key = entry.key;
  int64_t time_ms = INT64_MAX;
  std::from_chars(key.data() + key.rfind(',') + 1, key.data() + key.size(), time_ms);
  return time_ms < run.options.cutoff_time_ms && run.is_old(entry);
}

std::set<std::string> select_unreferenced_keys(GcRun& run, std::set<std::string> keys) {
  return keys.empty() ? keys : ReferenceScan(run, std::move(keys)).select_keys();
}

}  // namespace exactsplit
