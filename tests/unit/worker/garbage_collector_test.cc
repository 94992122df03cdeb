#include "worker/retention/garbage_collector.h"

#include "common/hash.h"
#include "input/listing/path_listing.h"
#include "store/content_generations.h"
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
    std::set<std::string> removed_keys;
    std::set<std::string> rejected_keys;  // The next put of each fails.
    std::function<void()> check_removal;  // Called after each removal, with the mutex locked.

    // As if an attempt of each removal so far had timed out, and arrived now.
    void repeat_removals() {
      const std::scoped_lock lock(mutex);
      for (const std::string& key : removed_keys) bytes_by_key.erase(key);
    }
  };

  explicit MemoryStore(Objects& objects) : objects_(objects) {}

  bool put_encoded_object(const std::string& key, ByteView object, PutMode mode) override {
    const auto lock = begin_call();
    if (objects_.rejected_keys.erase(key) != 0) throw_unavailable("no space left");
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
    objects_.removed_keys.insert(key);
    if (objects_.check_removal) objects_.check_removal();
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

  void import_bundle_objects() {
    for (const std::string& key : {kManifestKey, kInventoryKey}) {
      record_content_use(store, key);
      put_content_object(store, key, key);
      protect_content_object(store, key);
    }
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
// Earlier releases read only generation 0.
void expect_retained_objects(GcScenario& scenario) { EXPECT_TRUE(scenario.other.has_bundle_objects(kRetainedPrefix)); }

void expect_protected_objects(GcScenario& scenario) {
  scenario.objects.repeat_removals();
  EXPECT_TRUE(scenario.other.has_bundle_objects());
}

void expect_retained_and_protected_objects(GcScenario& scenario) {
  expect_retained_objects(scenario);
  expect_protected_objects(scenario);
}

// Leaves the objects in a later generation than 0, and without a reference.
void remove_and_store_objects(GcScenario& scenario) {
  for (int round = 0; round < 2; ++round) {
    scenario.other.run_gc(kContentKinds);
    scenario.other.import_bundle_objects();
  }
}

void expect_crash(const std::function<void()>& run) {
  try {
    run();
  } catch (const Error& error) {
    EXPECT_STREQ(error.what(), "crash");
  }
}

TEST(GarbageCollectorTest, RemovesContentOnlyIfItIsIncluded) {
  GcScenario scenario;
  const auto objects = scenario.objects.bytes_by_key;
  EXPECT_EQ(
      scenario.other.run_gc(kContentKinds, kFutureTimeMs, /*is_dry_run=*/true).totals[GarbageKind::kManifests].count,
      1);
  scenario.other.run_gc();
  EXPECT_EQ(scenario.objects.bytes_by_key, objects);
  remove_and_store_objects(scenario);
  scenario.other.run_gc(kContentKinds);
  EXPECT_THAT(scenario.objects.bytes_by_key,
              testing::AllOf(testing::SizeIs(6), testing::Each(testing::Key(testing::EndsWith(",ended")))));
}

TEST(GarbageCollectorTest, KeepsObjectWhoseCopiesAreAllCorrupt) {
  GcScenario scenario;
  for (const std::string& key : {kManifestKey, kRetainedPrefix + kManifestKey})
    scenario.objects.bytes_by_key[key].back() ^= 1;
  EXPECT_THAT(scenario.other.run_gc(kContentKinds).warnings, ElementsAre(HasSubstr(kManifestKey)));
  EXPECT_TRUE(scenario.other.store.contains(kManifestKey));
}

TEST(GarbageCollectorTest, CopiesKeepTheFormatVersion) {
  GcScenario scenario;
  const std::string key = "inventories/" + kManifest;
  put_content_object(scenario.other.store, key, "inventory", /*format_version=*/4);
  retain_content_object(scenario.other.store, key, std::nullopt);
  const GenerationCopy copy{key, end_current_generation(scenario.other.store, key) + 1};
  protect_content_object(scenario.other.store, key);
  for (const std::string& copy_key : {kRetainedPrefix + key, copy.get_store_key()})
    EXPECT_EQ(scenario.objects.bytes_by_key[copy_key], encode_object("inventory", 4));
}

TEST(GarbageCollectorTest, KeepsAllContentWhileOutcomeIsUnreadable) {
  GcScenario scenario;
  run_job(scenario);
  scenario.other.store.put_encoded_object("outcomes/" + create_job_id("job"), encode_object("", 9), PutMode::kReplace);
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
  for (const auto prepare : {do_nothing, remove_and_store_objects})
    interrupt_each_call(prepare, collect_content, run_job, expect_retained_and_protected_objects);
}

TEST(GarbageCollectorTest, KeepsBundleOfJobThatSucceedsBeforeLateRemovals) {
  GcScenario scenario;
  collect_content(scenario);
  run_job(scenario);
  expect_retained_and_protected_objects(scenario);
}

TEST(GarbageCollectorTest, CountsAllJobsIfConcurrentTombstonesLackSpace) {
  GcScenario scenario;
  for (const char* request_id : {"a", "b", "c"}) scenario.other.save_success(scenario.other.submit_job(request_id));
  scenario.objects.rejected_keys = {"outcomes/" + create_job_id("b")};
  EXPECT_EQ(scenario.other.run_gc({GarbageKind::kSucceededJobs}).totals[GarbageKind::kSucceededJobs].count, 3);
}

TEST(GarbageCollectorTest, ReplacesCorruptCopyOfCurrentGeneration) {
  GcScenario scenario;
  remove_and_store_objects(scenario);
  scenario.objects.bytes_by_key.at(GenerationCopy{kManifestKey, 2}.get_store_key()).back() ^= 1;
  run_job(scenario);
  scenario.objects.repeat_removals();
  EXPECT_EQ(read_content_object(scenario.other.store, kManifestKey), kManifestKey);
}

// A backup that is copied meanwhile relies on that.
TEST(GarbageCollectorTest, NeverLeavesBundleOfSucceededJobOnlyInTrash) {
  const auto interrupt = [](GcScenario& scenario) {
    run_job(scenario);
    const std::scoped_lock lock(scenario.objects.mutex);
    scenario.objects.check_removal = [&objects = scenario.objects.bytes_by_key] {
      for (const std::string& key : {kManifestKey, kInventoryKey})
        EXPECT_TRUE(objects.contains(kRetainedPrefix + key) ||
                    objects.contains(GenerationCopy{key, 1}.get_store_key()));
    };
  };
  interrupt_each_call(do_nothing, collect_content, interrupt, do_nothing);
}

TEST(GarbageCollectorTest, KeepsObjectsOfWriterWithoutGenerationsAtAnyCall) {
  const auto interrupt = [](GcScenario& scenario) {
    scenario.other.submit_job("job", {{"format", 1}, {"manifest", kManifest}, {"inventory", kInventory}});
    scenario.other.put_bundle_objects();
  };
  interrupt_each_call(do_nothing, collect_content, interrupt,
                      [](GcScenario& scenario) { EXPECT_TRUE(scenario.other.has_bundle_objects()); });
}

TEST(GarbageCollectorTest, KeepsBundleWhenRunAtAnyCallOfSave) {
  JobRecord record;
  interrupt_each_call([&](GcScenario& scenario) { record = scenario.other.submit_job("job"); },
                      [&](GcScenario& scenario) { scenario.paused.save_success(record); },
                      [](GcScenario& scenario) { scenario.other.run_gc(kContentKinds); },
                      expect_retained_and_protected_objects);
}

TEST(GarbageCollectorTest, KeepsBundleWhenOtherRunAndJobCompleteAtAnyCall) {
  const auto interrupt = [](GcScenario& scenario) {
    scenario.other.run_gc(kContentKinds);
    run_job(scenario);
  };
  interrupt_each_call(do_nothing, collect_content, interrupt, expect_retained_and_protected_objects);
}

TEST(GarbageCollectorTest, KeepsOldObjectThatIsImportedAgainAtAnyCall) {
  for (const bool has_other_run : {false, true}) {
    const auto interrupt = [=](GcScenario& scenario) {
      if (has_other_run)
        scenario.other.run_gc({GarbageKind::kManifests, GarbageKind::kInventories, GarbageKind::kInterruptedRuns});
      scenario.other.import_bundle_objects();
    };
    interrupt_each_call(
        do_nothing, [](GcScenario& scenario) { scenario.paused.run_gc(kContentKinds, /*cutoff_time_ms=*/1); },
        interrupt, expect_protected_objects);
  }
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
      expect_protected_objects(scenario);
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
