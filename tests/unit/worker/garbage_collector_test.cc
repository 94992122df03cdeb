#include "worker/retention/garbage_collector.h"

#include "common/hash.h"
#include "input/listing/path_listing.h"
#include "store/content_object.h"
#include "store/object_format.h"
#include "unit/error_matcher.h"
#include "unit/worker/service_fixture.h"
#include "worker/job_store/job_store.h"

namespace exactsplit {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Every object counts as old, so no test passes because of an age.
constexpr int64_t kFutureTimeMs = 9'000'000'000'000;
const std::string kManifest = compute_sha256("manifest");
const std::string kInventory = compute_sha256("inventory");
const std::string kManifestKey = "manifests/" + kManifest;
const std::string kInventoryKey = "inventories/" + kInventory;

class MemoryStore : public Store {
 public:
  struct Objects {
    std::mutex mutex;
    std::map<std::string, Bytes> bytes_by_key;
  };

  explicit MemoryStore(Objects& objects) : objects_(objects) {}

  bool put_encoded_object(const std::string& key, ByteView object, PutMode mode) override {
    const auto lock = begin_call();
    if (mode == PutMode::kReplace) objects_.bytes_by_key.erase(key);
    return objects_.bytes_by_key.emplace(key, object).second;
  }
  std::optional<Bytes> get(const std::string& key) override {
    const std::optional<Bytes> object = find_object(key);
    return object ? std::optional(decode_object(key, *object)) : std::nullopt;
  }
  std::optional<Bytes> get_without_barrier(const std::string& key) override { return get(key); }
  std::optional<EncodedObject> open_encoded_object(const std::string& key, ReadBarrier /*barrier*/) override {
    const std::optional<uint64_t> size = get_size(key);
    if (!size) return std::nullopt;
    return EncodedObject{*size, [this, key](uint64_t offset, std::span<char> destination) {
                           const Bytes object = find_object(key).value_or("");
                           return offset + destination.size() <= object.size() &&
                                  object.copy(destination.data(), destination.size(), offset) != 0;
                         }};
  }
  std::optional<uint64_t> get_size(const std::string& key) override {
    const std::optional<Bytes> object = find_object(key);
    return object ? std::optional(object->size()) : std::nullopt;
  }
  std::vector<StoreEntry> list(const std::string& prefix) override {
    const auto lock = begin_call();
    std::vector<StoreEntry> entries;
    for (const auto& [key, bytes] : objects_.bytes_by_key) {
      if (key.starts_with(prefix)) entries.push_back({key, {}});
    }
    return entries;
  }
  void overwrite(const std::string& key, ByteView bytes) override {
    put_encoded_object(key, encode_object(bytes), PutMode::kReplace);
  }
  void remove(const std::string& key) override {
    const auto lock = begin_call();
    objects_.bytes_by_key.erase(key);
  }
  void check_put_if_absent() override {}
  void check_readable() override { std::ignore = begin_call(); }

  // Pauses all callers before the call with `call_index`, and runs `interrupt`.
  void schedule_interruption(size_t call_index, std::function<void()> interrupt) {
    const std::scoped_lock lock(mutex_);
    remaining_call_count_ = call_index;
    interrupt_ = std::move(interrupt);
  }

  // Fails all calls after `call_count` further ones. Call it only from an interruption.
  void schedule_crash(size_t call_count) { calls_until_crash_ = call_count; }

 private:
  std::unique_lock<std::mutex> begin_call() {
    const std::scoped_lock lock(mutex_);
    if (interrupt_ && remaining_call_count_ == 0) {
      interrupt_();
      interrupt_ = nullptr;
    }
    if (remaining_call_count_ != 0) --remaining_call_count_;
    if (calls_until_crash_ == 0) throw_unavailable("crash");
    --calls_until_crash_;
    return std::unique_lock(objects_.mutex);
  }

  std::optional<Bytes> find_object(const std::string& key) {
    const auto lock = begin_call();
    const auto entry = objects_.bytes_by_key.find(key);
    return entry != objects_.bytes_by_key.end() ? std::optional(entry->second) : std::nullopt;
  }

  Objects& objects_;
  std::mutex mutex_;
  size_t remaining_call_count_ = 0;
  size_t calls_until_crash_ = SIZE_MAX;
  std::function<void()> interrupt_;
};

// One worker's view of the objects.
struct StoreClient {
  explicit StoreClient(MemoryStore::Objects& objects) : store(objects) {}

  JobRecord submit_job(const std::string& request_id, const nlohmann::json& job = {{"format", 1}},
                       const std::string& listing = "") {
    const JobRecord record{.id = create_job_id(request_id),
                           .request_id = request_id,
                           .submitter = "alice",
                           .kind = "train",
                           .job_document = job,
                           .release = "0.6.0",
                           .pool_id = "pool",
                           .listing = listing};
    job_store.submit_job(record);
    return decode_job_record(encode_job_record(record));
  }

  void put_bundle_objects() {
    for (const std::string& key : {kManifestKey, kInventoryKey}) put_content_object(store, key, key);
  }

  // Like a worker, stores the objects first, and retries. The outcome's references appear nowhere else.
  void save_success(const JobRecord& record) {
    for (int attempt = 0;; ++attempt) {
      try {
        put_bundle_objects();
        job_store.save_outcome(record, {.state = OutcomeState::kSucceeded,
                                        .result = "policy",
                                        .details = {{"manifest", kManifest}},
                                        .inventory_digest = kInventory});
        return;
      } catch (const Error&) {
        if (attempt == 1) throw;
      }
    }
  }

  GcReport run_gc(std::set<GarbageKind> kinds = {}, int64_t cutoff_time_ms = kFutureTimeMs, bool is_dry_run = false) {
    return collect_garbage(store, job_store, {cutoff_time_ms, std::move(kinds), is_dry_run});
  }

  bool has_bundle_objects(const std::string& prefix = "") {
    return read_content_object(store, prefix + kManifestKey) == kManifestKey &&
           read_content_object(store, prefix + kInventoryKey) == kInventoryKey;
  }

  MemoryStore store;
  ObjectRelay relay{store, PeerClient(get_service_credentials(), std::chrono::seconds(30)), uint64_t{1} << 20};
  JobStore job_store{store, relay, "pool"};
};

const std::set<GarbageKind> kContentKinds = {GarbageKind::kManifests, GarbageKind::kInventories};

// A store with an unreferenced manifest and inventory, and their copies.
struct GcScenario {
  GcScenario() {
    other.put_bundle_objects();
    for (const std::string& key : {kManifestKey, kInventoryKey}) retain_content_object(other.store, key, std::nullopt);
  }

  MemoryStore::Objects objects;
  StoreClient other{objects};
  StoreClient paused{objects};
};

using ScenarioStep = std::function<void(GcScenario&)>;

// For each store call of `run`, on a new scenario: runs `interrupt` before that call, and `check` after `run`.
void interrupt_each_call(const ScenarioStep& prepare, const ScenarioStep& run, const ScenarioStep& interrupt,
                         const ScenarioStep& check) {
  for (size_t call_index = 0; !testing::Test::HasFailure(); ++call_index) {
    SCOPED_TRACE(fmt::format("call_index={}", call_index));
    std::atomic<bool> is_interrupted = false;
    GcScenario scenario;
    prepare(scenario);
    scenario.paused.store.schedule_interruption(call_index, [&] {
      is_interrupted = true;
      interrupt(scenario);
    });
    run(scenario);
    scenario.paused.store.schedule_interruption(0, nullptr);
    if (!is_interrupted) {
      EXPECT_GT(call_index, 5);
      return;
    }
    check(scenario);
  }
}

void do_nothing(GcScenario& /*scenario*/) {}
void collect_content(GcScenario& scenario) { scenario.paused.run_gc(kContentKinds); }
void run_job(GcScenario& scenario) { scenario.other.save_success(scenario.other.submit_job("job")); }
// Release 0.5 does not read the trash.
void expect_retained_objects(GcScenario& scenario) { EXPECT_TRUE(scenario.other.has_bundle_objects(kRetainedPrefix)); }

void expect_crash(const std::function<void()>& run) {
  try {
    run();
  } catch (const Error& error) {
    EXPECT_STREQ(error.what(), "crash");
  }
}

TEST(GarbageCollectorTest, RemovesOnlyDuplicatesOfContentByDefault) {
  GcScenario scenario;
  const auto objects = scenario.objects.bytes_by_key;
  EXPECT_EQ(scenario.other.run_gc({}, kFutureTimeMs, /*is_dry_run=*/true).totals[GarbageKind::kDuplicates].count, 2);
  EXPECT_EQ(
      scenario.other.run_gc(kContentKinds, kFutureTimeMs, /*is_dry_run=*/true).totals[GarbageKind::kManifests].count,
      1);
  EXPECT_EQ(scenario.objects.bytes_by_key, objects);
  scenario.other.run_gc();
  EXPECT_EQ(scenario.objects.bytes_by_key.size(), 2);
  expect_retained_objects(scenario);
  scenario.other.run_gc(kContentKinds);
  EXPECT_THAT(scenario.objects.bytes_by_key, IsEmpty());
}

TEST(GarbageCollectorTest, KeepsObjectWhoseCopyIsCorruptOrDiffers) {
  GcScenario scenario;
  scenario.objects.bytes_by_key[kRetainedPrefix + kManifestKey].back() ^= 1;
  scenario.other.store.overwrite(kRetainedPrefix + kInventoryKey, Bytes(kInventoryKey.size(), 'x'));
  EXPECT_THAT(scenario.other.run_gc().warnings, ElementsAre(HasSubstr(kManifestKey)));
  EXPECT_EQ(scenario.objects.bytes_by_key.size(), 4);
}

TEST(GarbageCollectorTest, KeepsAllContentWhileOutcomeIsUnreadable) {
  GcScenario scenario;
  run_job(scenario);
  scenario.other.store.put_encoded_object("outcomes/" + create_job_id("job"), encode_object("", 4), PutMode::kReplace);
  EXPECT_THAT(scenario.other.run_gc(kContentKinds).warnings, testing::Contains(HasSubstr("kept all manifests")));
  expect_retained_objects(scenario);
}

TEST(GarbageCollectorTest, KeepsListingUntilItsJobHasEnded) {
  GcScenario scenario;
  const std::string key = "listings/" + kManifest;
  put_content_object(scenario.other.store, key, "listing");
  const JobRecord record =
      scenario.other.submit_job("job", {{"format", 1}}, format_listing_token({.digest = kManifest}));
  scenario.other.run_gc();
  EXPECT_TRUE(scenario.other.store.contains(key));
  scenario.other.save_success(record);
  scenario.other.run_gc();
  EXPECT_EQ(read_content_object(scenario.other.store, key), std::nullopt);
}

TEST(GarbageCollectorTest, KeepsObjectsOfJobThatOnlyItsIndexEntryAndPinDescribe) {
  GcScenario scenario;
  const JobRecord record = scenario.other.submit_job("job", {{"format", 1}, {"manifest", kManifest}});
  scenario.other.store.put_if_absent(get_pin_key(record), kInventory);
  scenario.other.store.remove(kRecordPrefix + record.id);
  scenario.other.run_gc(kContentKinds);
  expect_retained_objects(scenario);
  EXPECT_THAT(scenario.other.job_store.list_unfinished_jobs(), ElementsAre(record.id));
}

TEST(GarbageCollectorTest, KeepsManifestThatExistsAfterSubmissionAtAnyCall) {
  bool is_stored = false;
  const auto submit_job = [&](GcScenario& scenario) {
    scenario.other.submit_job("job", {{"format", 1}, {"manifest", kManifest}});
    is_stored = scenario.other.store.contains(kRetainedPrefix + kManifestKey);
  };
  interrupt_each_call(do_nothing, collect_content, submit_job, [&](GcScenario& scenario) {
    EXPECT_TRUE(!is_stored || scenario.other.store.contains(kRetainedPrefix + kManifestKey));
  });
}

TEST(GarbageCollectorTest, KeepsBundleOfJobThatSucceedsAtAnyCall) {
  interrupt_each_call(do_nothing, collect_content, run_job, expect_retained_objects);
}

TEST(GarbageCollectorTest, KeepsBundleWhenRunAtAnyCallOfSave) {
  JobRecord record;
  interrupt_each_call([&](GcScenario& scenario) { record = scenario.other.submit_job("job"); },
                      [&](GcScenario& scenario) { scenario.paused.save_success(record); },
                      [](GcScenario& scenario) { scenario.other.run_gc(kContentKinds); }, expect_retained_objects);
}

TEST(GarbageCollectorTest, KeepsBundleWhenOtherRunAndJobCompleteAtAnyCall) {
  const auto interrupt = [](GcScenario& scenario) {
    scenario.other.run_gc(kContentKinds);
    run_job(scenario);
  };
  interrupt_each_call(do_nothing, collect_content, interrupt, expect_retained_objects);
}

TEST(GarbageCollectorTest, KeepsImportWhenOtherRunRemovesCopyOfDuplicateAtAnyCall) {
  const auto interrupt = [](GcScenario& scenario) {
    scenario.other.run_gc(kContentKinds);
    scenario.other.put_bundle_objects();
  };
  interrupt_each_call(
      do_nothing, [](GcScenario& scenario) { scenario.paused.run_gc(); }, interrupt,
      [](GcScenario& scenario) { EXPECT_TRUE(scenario.other.has_bundle_objects()); });
}

TEST(GarbageCollectorTest, KeepsOldObjectThatIsImportedAgainAtAnyCall) {
  const auto import_objects = [](GcScenario& scenario) {
    for (const std::string& key : {kManifestKey, kInventoryKey}) record_content_use(scenario.other.store, key);
    scenario.other.put_bundle_objects();
  };
  interrupt_each_call(
      do_nothing, [](GcScenario& scenario) { scenario.paused.run_gc(kContentKinds, /*cutoff_time_ms=*/1); },
      import_objects, [](GcScenario& scenario) { EXPECT_TRUE(scenario.other.has_bundle_objects()); });
}

TEST(GarbageCollectorTest, KeepsBundleWhenRunCrashesAtAnyCallAfterJobSucceeds) {
  constexpr size_t kMaxCallCountAfterJob = 6;
  for (size_t call_count = 0; call_count <= kMaxCallCountAfterJob; ++call_count) {
    for (size_t job_call_index = 0; !HasFailure(); ++job_call_index) {
      SCOPED_TRACE(fmt::format("job_call_index={} call_count={}", job_call_index, call_count));
      bool has_run_job = false;
      GcScenario scenario;
      scenario.paused.store.schedule_interruption(job_call_index, [&] {
        run_job(scenario);
        has_run_job = true;
        scenario.paused.store.schedule_crash(call_count);
      });
      expect_crash([&] { collect_content(scenario); });
      if (!has_run_job) break;
      EXPECT_TRUE(scenario.other.has_bundle_objects());
      scenario.other.run_gc();
      expect_retained_objects(scenario);
      scenario.other.run_gc({GarbageKind::kInterruptedRuns});
      expect_retained_objects(scenario);
      EXPECT_THAT(scenario.other.store.list("gc/"), IsEmpty());
    }
  }
}

void cancel_job(GcScenario& scenario) {
  const JobRecord record = scenario.other.submit_job("job");
  scenario.other.store.put_if_absent(get_job_prefix(record.id) + "plans/0000000001", "plan");
  scenario.other.store.put_if_absent("outcomes/" + record.id, encode_outcome({.state = OutcomeState::kCancelled,
                                                                              .job_document = record.job_document,
                                                                              .record_checksum = record.checksum}));
}

void expect_only_tombstone(GcScenario& scenario) {
  JobStore& job_store = scenario.other.job_store;
  job_store.rebuild_index();
  EXPECT_THAT(job_store.list_unfinished_jobs(), IsEmpty());
  scenario.other.run_gc();
  EXPECT_THAT([&] { scenario.other.submit_job("job"); }, throws_error(ErrorKind::kRefused, "removed by `gc`"));
  EXPECT_TRUE(job_store.has_tombstone(create_job_id("job")));
  for (const char* prefix : {"records/", "jobs/", "active/", "submissions/"})
    EXPECT_THAT(scenario.other.store.list(prefix), IsEmpty());
  EXPECT_FALSE(scenario.other.store.contains("outcomes/" + create_job_id("job") + ",1"));
}

TEST(GarbageCollectorTest, CompletesRemovalOfJobAfterCrashAtAnyCall) {
  interrupt_each_call(
      cancel_job, [](GcScenario& scenario) { expect_crash([&] { scenario.paused.run_gc(); }); },
      [](GcScenario& scenario) { scenario.paused.store.schedule_crash(0); }, expect_only_tombstone);
}

TEST(GarbageCollectorTest, SaveThatPausesAtAnyCallStoresNoSecondOutcome) {
  JobRecord record;
  const auto interrupt = [&](GcScenario& scenario) {
    scenario.other.save_success(record);
    scenario.other.run_gc({GarbageKind::kSucceededJobs});
  };
  interrupt_each_call([&](GcScenario& scenario) { record = scenario.other.submit_job("job"); },
                      [&](GcScenario& scenario) { scenario.paused.save_success(record); }, interrupt,
                      expect_only_tombstone);
}

TEST(GarbageCollectorTest, SubmissionThatPausesAtAnyCallDoesNotReviveJob) {
  const auto submit_job = [](GcScenario& scenario) {
    try {
      scenario.paused.submit_job("job");
    } catch (const Error& error) {
      EXPECT_NE(error.get_kind(), ErrorKind::kInternal);
    }
  };
  const auto interrupt = [](GcScenario& scenario) {
    cancel_job(scenario);
    scenario.other.run_gc();
  };
  interrupt_each_call(do_nothing, submit_job, interrupt, expect_only_tombstone);
}

}  // namespace
}  // namespace exactsplit
