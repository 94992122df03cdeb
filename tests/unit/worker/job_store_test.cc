#include "worker/job_store/job_store.h"

#include "common/hash.h"
#include "common/io_task_runner.h"
#include "store/content_object.h"
#include "store/object_format.h"
#include "unit/error_matcher.h"
#include "unit/wait_until.h"
#include "unit/worker/service_fixture.h"
#include "worker/job_store/submission_order.h"

namespace exactsplit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

JobRecord create_record(const std::string& request_id) {
  JobRecord record{.id = create_job_id(request_id),
                   .request_id = request_id,
                   .kind = "train",
                   .job_document = {{"format", 1}, {"payoff", -0.45}},
                   .worker_count = 7,
                   .acceptor = UINT64_MAX,
                   .submission_time_ms = 1799380891000};
  record.checksum = compute_checksum(encode_job_record(record));
  return record;
}

// Loses the outcomes before each removal, as a store does when an older backup replaces it at that time.
class RestoredStore final : public Store {
 public:
  explicit RestoredStore(Store& store) : store_(store) {}

  bool put_encoded_object(const std::string& key, ByteView object, PutMode mode) override {
    return store_.put_encoded_object(key, object, mode);
  }
  std::optional<Bytes> get(const std::string& key) override { return store_.get(key); }
  std::optional<Bytes> get_without_barrier(const std::string& key) override { return store_.get(key); }
  std::optional<EncodedObject> open_encoded_object(const std::string& key, ReadBarrier barrier) override {
    return store_.open_encoded_object(key, barrier);
  }
  std::optional<uint64_t> get_size(const std::string& key) override { return store_.get_size(key); }
  std::vector<StoreEntry> list(const std::string& prefix) override { return store_.list(prefix); }
  void overwrite(const std::string& key, ByteView bytes) override { store_.overwrite(key, bytes); }
  void check_put_if_absent() override {}
  void check_readable() override {}
  void remove(const std::string& key) override {
    for (const StoreEntry& entry : store_.list("outcomes/")) store_.remove(entry.key);
    store_.remove(key);
  }

 private:
  Store& store_;
};

class JobStoreTest : public testing::Test {
 protected:
  JobStore open_job_store(const std::string& pool_id = "pool") { return {*node_.store, node_.relay, pool_id}; }

  std::shared_ptr<const JobRecord> submit_current_job(JobRecord record) {
    record.release = "0.5.0";
    record.pool_id = "pool";
    EXPECT_TRUE(job_store_.submit_job(record));
    return job_store_.load_record(record.id);
  }

  TemporaryDirectory directory_;
  RelayNode node_{directory_.get_path()};
  JobStore job_store_ = open_job_store();
  JobRecord record_ = create_record("nightly");
};

TEST_F(JobStoreTest, RetainsSubmittedRecordAfterRestart) {
  EXPECT_TRUE(job_store_.submit_job(record_));
  RelayNode restarted(directory_.get_path());
  JobStore job_store(*restarted.store, restarted.relay, "pool");
  EXPECT_EQ(encode_job_record(*job_store.load_record(record_.id)), encode_job_record(record_));
  EXPECT_THAT(job_store.list_unfinished_jobs(), ElementsAre(record_.id));
  EXPECT_EQ(job_store.load_record(create_job_id("other")), nullptr);
}

TEST_F(JobStoreTest, KeepsFirstRecordWhenRequestIsRepeated) {
  job_store_.submit_job(record_);
  record_.acceptor = 5;
  EXPECT_FALSE(job_store_.submit_job(record_));
  EXPECT_EQ(job_store_.load_record(record_.id)->acceptor, UINT64_MAX);
}

TEST_F(JobStoreTest, RemovesReservationOfAbandonedSubmission) {
  {
    const JobStore::Submission submission = job_store_.begin_submission(record_);
    EXPECT_FALSE(submission.has_record);
    EXPECT_EQ(node_.store->list("reservations/").size(), 1);
  }
  EXPECT_THAT(node_.store->list("reservations/"), IsEmpty());
  EXPECT_THAT(job_store_.list_jobs(10), IsEmpty());
}

TEST_F(JobStoreTest, RepeatsRequestThatAnotherWorkerAcceptedDuringValidation) {
  JobStore::Submission submission = job_store_.begin_submission(record_);
  EXPECT_TRUE(open_job_store().submit_job(record_));
  record_.acceptor = 5;
  EXPECT_FALSE(job_store_.submit_job(record_, [] { ADD_FAILURE() << "the job started twice"; }, std::move(submission)));
  EXPECT_EQ(node_.store->list("active/").size(), 1);
  EXPECT_THAT(node_.store->list("reservations/"), IsEmpty());
}

TEST_F(JobStoreTest, RefusesDifferentRequestWithSameRequestId) {
  job_store_.submit_job(record_);
  record_.job_document["payoff"] = 1;
  EXPECT_THAT([&] { job_store_.submit_job(record_); }, throws_error(ErrorKind::kRefused, "request_id=\"nightly\""));
  EXPECT_THAT([&] { open_job_store("pool2").submit_job(record_); }, throws_error(ErrorKind::kRefused, "request_id"));
  EXPECT_EQ(node_.store->list("active/").size(), 1);
}

TEST_F(JobStoreTest, RepeatsSameBodyThatAnotherReleaseStoredWithItsFormat) {
  JobStore job_store = open_job_store();
  JobRecord record = create_record("nightly");
  record.request_digest = compute_sha256("body");
  EXPECT_TRUE(job_store.submit_job(record));
  record.job_document["format"] = 3;
  EXPECT_FALSE(job_store.submit_job(record));
  record.request_digest = compute_sha256("other body");
  EXPECT_THAT([&] { job_store.submit_job(record); }, throws_error(ErrorKind::kRefused, "use a new request id"));
}

TEST_F(JobStoreTest, RestoresRecordWhenAcceptorStoredOnlyIndexEntry) {
  node_.store->put_if_absent("active/pool," + record_.id, encode_job_record(record_));
  EXPECT_THAT(job_store_.list_unfinished_jobs(), ElementsAre(record_.id));
  EXPECT_EQ(job_store_.load_record(record_.id)->job_document, record_.job_document);
}

TEST_F(JobStoreTest, RestoresIndexEntryOnRetryWhenAcceptorStoredOnlyRecord) {
  node_.store->put_if_absent("records/" + record_.id, encode_job_record(record_));
  EXPECT_FALSE(job_store_.submit_job(record_));
  EXPECT_THAT(job_store_.list_unfinished_jobs(), ElementsAre(record_.id));
}

TEST_F(JobStoreTest, HidesUnfinishedJobsFromOtherPools) {
  open_job_store("pool2").submit_job(record_);
  EXPECT_THAT(job_store_.list_unfinished_jobs(), IsEmpty());
  EXPECT_THAT(job_store_.list_jobs(10), ElementsAre(record_.id));
}

TEST_F(JobStoreTest, ReturnsOneOutcomeToAllConcurrentWriters) {
  std::vector<std::shared_ptr<const Outcome>> outcomes(8);
  IoTaskRunner().run_parallel(outcomes.size(), [&](size_t index) {
    outcomes[index] = open_job_store().save_outcome(
        record_, {.state = OutcomeState::kSucceeded, .result = fmt::format("\n{}\n", index)});
  });
  for (const auto& outcome : outcomes) EXPECT_EQ(encode_outcome(*outcome), encode_outcome(*outcomes[0]));
  EXPECT_EQ(outcomes[0]->result_digest, compute_sha256(outcomes[0]->result));
  EXPECT_EQ(outcomes[0]->job_document, record_.job_document);
}

TEST_F(JobStoreTest, StoresErrorThatQuotesInvalidUtf8) {
  job_store_.save_outcome(record_, {.state = OutcomeState::kRefused, .error = "label \xFF"});
  EXPECT_EQ(open_job_store().load_outcome(record_)->error, "label \uFFFD");
}

TEST_F(JobStoreTest, RemovesStepsAndIndexEntryWhenWriterOfOutcomeCrashed) {
  job_store_.submit_job(record_);
  const std::string prefix = get_job_prefix(record_.id);
  node_.store->put_if_absent(prefix + "steps/0", "");
  node_.store->put_if_absent(prefix + "plans/1", "");
  node_.store->put_if_absent("outcomes/" + record_.id, encode_outcome({}));
  EXPECT_THAT(job_store_.list_unfinished_jobs(), IsEmpty());
  ASSERT_TRUE(wait_until([&] { return node_.store->list("active/").empty(); }));
  EXPECT_FALSE(node_.store->contains(prefix + "steps/0"));
  EXPECT_TRUE(node_.store->contains(prefix + "plans/1"));
}

TEST_F(JobStoreTest, RemovesCheckpointsOfFinishedAndLostJobsWithoutIndexEntry) {
  const std::string unfinished_id = submit_current_job(create_record("unfinished"))->id;
  const auto finished = submit_current_job(record_);
  node_.store->put_if_absent("outcomes/" + finished->id, encode_outcome({.record_checksum = finished->checksum}));
  for (const StoreEntry& entry : node_.store->list("active/")) node_.store->remove(entry.key);
  for (const std::string& job_id : {unfinished_id, finished->id, create_job_id("lost")})
    node_.store->put_if_absent(get_job_prefix(job_id) + "steps/0", "");
  {
    JobStore job_store = open_job_store("other");
    job_store.rebuild_index();
    const auto is_checkpoint = [](const StoreEntry& entry) { return entry.key.ends_with("/steps/0"); };
    ASSERT_TRUE(wait_until([&] { return std::ranges::count_if(node_.store->list("jobs/"), is_checkpoint) <= 1; }));
  }
  EXPECT_TRUE(node_.store->contains(get_job_prefix(unfinished_id) + "steps/0"));
}

TEST_F(JobStoreTest, ListsAndIndexesJobsInBatchesOfAnySize) {
  std::vector<std::string> job_ids;
  for (int index = 0; index < 12; ++index) {
    JobRecord record = create_record(std::to_string(index));
    record.submission_time_ms -= index;
    job_ids.push_back(submit_current_job(record)->id);
  }
  for (const uint64_t memory_limit : {0, 8000, 14000, 1000000}) {
    for (const char* prefix : {"active/", "submissions/"}) {
      for (const StoreEntry& entry : node_.store->list(prefix)) node_.store->remove(entry.key);
    }
    JobStore job_store(*node_.store, node_.relay, "pool", memory_limit);
    EXPECT_EQ(job_store.list_jobs(100), job_ids);
    EXPECT_THAT(job_store.list_jobs(2), ElementsAre(job_ids[0], job_ids[1]));
    job_store.rebuild_index();
    EXPECT_THAT(job_store.list_unfinished_jobs(), testing::UnorderedElementsAreArray(job_ids));
  }
}

TEST_F(JobStoreTest, OmitsOnlyPoliciesAboveMaxPolicyBytes) {
  record_.parameters = {{"output", "/decisions"}, {"policy", std::string(3'000'000, 'x')}};
  job_store_.submit_job(record_);
  const auto complete = job_store_.load_record(record_.id, RecordContent::kComplete, 7'000'000);
  EXPECT_EQ(complete->parameters, record_.parameters);
  EXPECT_EQ(complete->checksum, compute_checksum(encode_job_record(record_)));
  EXPECT_EQ(complete->omitted_policy_bytes, 0);
  const auto partial = job_store_.load_record(record_.id, RecordContent::kComplete, 5'000'000);
  EXPECT_EQ(partial->parameters.dump(), R"({"output":"/decisions"})");
  EXPECT_EQ(partial->checksum, complete->checksum);
  EXPECT_GE(partial->omitted_policy_bytes, 6'000'000);
  EXPECT_TRUE(job_store_.repeat_submission(record_));
  record_.parameters.erase("policy");
  EXPECT_THROW(job_store_.repeat_submission(record_), Error);
}

TEST_F(JobStoreTest, KeepsJobOfBackupThatIsRestoredDuringItsCleanup) {
  job_store_.submit_job(record_);
  RestoredStore store(*node_.store);
  {
    JobStore job_store(store, node_.relay, "pool");
    job_store.save_outcome(record_, {.state = OutcomeState::kSucceeded});
    ASSERT_TRUE(wait_until([&] { return !job_store.has_outcome(record_); }));
  }
  EXPECT_THAT(job_store_.list_unfinished_jobs(), ElementsAre(record_.id));
}

TEST_F(JobStoreTest, DeclinesOnlyNewJobsAtUnfinishedJobLimit) {
  job_store_.submit_job(record_);
  for (size_t index = 1; index < kMaxUnfinishedJobCount; ++index) {
    node_.store->overwrite("active/pool," + create_job_id(std::to_string(index)), "");
  }
  EXPECT_THAT([&] { job_store_.submit_job(create_record("next")); },
              throws_error(ErrorKind::kUnavailable, "limit=256"));
  EXPECT_FALSE(job_store_.submit_job(record_));
}

TEST_F(JobStoreTest, AcceptsFewJobsOfOtherSubmittersAndPrioritiesInFullPool) {
  size_t request_count = 0;
  const auto submit_job = [&](const std::string& submitter, JobPriority priority) {
    JobRecord record = create_record(std::to_string(request_count++));
    record.submitter = submitter;
    record.priority = priority;
    job_store_.submit_job(record);
  };
  for (size_t index = 0; index < kMaxUnfinishedJobCount; ++index) submit_job("alice", JobPriority::kHigh);
  EXPECT_THAT([&] { submit_job("alice", JobPriority::kHigh); }, throws_error(ErrorKind::kUnavailable, "limit=256"));
  for (size_t index = 0; index < kGuaranteedJobCount; ++index) submit_job("bob", JobPriority::kNormal);
  EXPECT_THAT([&] { submit_job("bob", JobPriority::kNormal); }, throws_error(ErrorKind::kUnavailable, "limit=256"));
  submit_job("bob", JobPriority::kHigh);
  EXPECT_EQ(node_.store->list("active/").size(), kMaxUnfinishedJobCount + kGuaranteedJobCount + 1);
}

TEST_F(JobStoreTest, SkipsOutcomesOfLostRecordsWithSameId) {
  for (const int payoff : {1, 2, 3}) {
    record_.job_document["payoff"] = payoff;
    const auto record = submit_current_job(record_);
    EXPECT_EQ(job_store_.load_outcome(*record), nullptr);
    EXPECT_THAT(job_store_.list_unfinished_jobs(), ElementsAre(record_.id));
    node_.store->remove("records/" + record_.id);
    for (const StoreEntry& entry : node_.store->list("active/")) node_.store->remove(entry.key);
    const Bytes result = std::to_string(payoff);
    EXPECT_EQ(job_store_.save_outcome(*record, {.state = OutcomeState::kSucceeded, .result = result})->result, result);
    EXPECT_EQ(open_job_store().save_outcome(*record, {.state = OutcomeState::kCancelled})->result, result);
  }
}

TEST_F(JobStoreTest, RefusesRequestIdThatHasUnreadableOutcome) {
  node_.store->put_if_absent("outcomes/" + record_.id, "corrupt");
  EXPECT_THAT([&] { job_store_.submit_job(record_); }, throws_error(ErrorKind::kRefused, "unreadable outcome"));
  EXPECT_THAT(job_store_.list_jobs(1), IsEmpty());
}

TEST_F(JobStoreTest, IgnoresOutcomeWhoseSaveBeganInAnotherStore) {
  const auto record = submit_current_job(record_);
  const std::string digest = compute_sha256("");
  const Outcome outcome{
      .state = OutcomeState::kSucceeded, .details = {{"manifest", digest}}, .inventory_digest = digest};
  put_content_object(*node_.store, "manifests/" + digest, "");
  EXPECT_THAT([&] { job_store_.save_outcome(*record, outcome); },
              throws_error(ErrorKind::kUnavailable, "inventories/"));
  put_content_object(*node_.store, "inventories/" + digest, "");
  const std::string save_id = job_store_.save_outcome(*record, outcome)->save_id;
  for (const StoreEntry& entry : node_.store->list(kRetainedPrefix + "saves/")) node_.store->remove(entry.key);
  EXPECT_EQ(job_store_.load_outcome(*record), nullptr);
  EXPECT_NE(job_store_.save_outcome(*record, outcome)->save_id, save_id);
  EXPECT_NE(open_job_store().load_outcome(*record), nullptr);
}

TEST_F(JobStoreTest, ReplacesVerifiedCopyOfManifestUnlessItHasTheSameContent) {
  Store& store = *node_.store;
  const std::string key = "manifests/" + compute_sha256("");
  put_content_object(store, key, "first");
  EXPECT_FALSE(verify_retained_copy(store, key, /*chunk_size=*/64));
  retain_content_object(store, key, std::nullopt);
  for (const std::string content : {"first", "other", "longer"}) {
    const std::optional<VerifiedObject> copy = verify_retained_copy(store, key, /*chunk_size=*/64);
    ASSERT_TRUE(copy);
    put_content_object(store, key, content);
    retain_content_object(store, key, copy);
    EXPECT_EQ(store.get(kRetainedPrefix + key), content);
  }
  store.put_encoded_object(kRetainedPrefix + key, encode_object("longer") + "x", PutMode::kReplace);
  EXPECT_FALSE(verify_retained_copy(store, key, /*chunk_size=*/64));
}

TEST_F(JobStoreTest, RebuildsEntriesOfJobsWhoseOutcomeLacksItsSaveMarker) {
  constexpr int kJobCount = 20;  // More than one rebuild checks.
  std::vector<std::string> job_ids;
  for (int index = 0; index < kJobCount; ++index) {
    JobRecord request = create_record(std::to_string(index));
    request.submission_time_ms += index;
    const auto record = submit_current_job(request);
    const bool needs_marker = index == 0 || index == kJobCount - 1;
    node_.store->put_if_absent("outcomes/" + record->id, encode_outcome({.record_checksum = record->checksum,
                                                                         .save_id = needs_marker ? "1" : ""}));
    job_ids.push_back(record->id);
  }
  for (const StoreEntry& entry : node_.store->list("active/")) node_.store->remove(entry.key);
  job_store_.rebuild_index();
  EXPECT_THAT(job_store_.list_unfinished_jobs(), ElementsAre(job_ids.back()));
  job_store_.rebuild_index();
  EXPECT_THAT(job_store_.list_unfinished_jobs(), ElementsAre(job_ids.front(), job_ids.back()));
}

TEST_F(JobStoreTest, KeepsConcurrentSubmissionsWithinUnfinishedJobLimit) {
  for (size_t index = 3; index < kMaxUnfinishedJobCount; ++index)
    node_.store->overwrite("active/pool," + create_job_id(std::to_string(index)), "");
  const auto submit_if_possible = [&](size_t index) {
    try {
      open_job_store().submit_job(create_record(fmt::format("new {}", index)));
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), testing::HasSubstr("limit=256"));
    }
  };
  IoTaskRunner().run_parallel(16, submit_if_possible);
  EXPECT_LE(node_.store->list("active/").size(), kMaxUnfinishedJobCount);

  const std::string abandoned_key = "reservations/pool," + record_.id + ",0";
  node_.store->overwrite(abandoned_key, "");
  std::filesystem::last_write_time(directory_.get_path() / abandoned_key,
                                   std::filesystem::file_time_type::clock::now() - std::chrono::hours(1));
  for (size_t index = 16; index < 20; ++index) submit_if_possible(index);
  EXPECT_EQ(node_.store->list("active/").size(), kMaxUnfinishedJobCount);
  EXPECT_THAT(node_.store->list("reservations/"), IsEmpty());
}

TEST_F(JobStoreTest, RemovesIndexEntriesOfOtherRequestsWithSameId) {
  submit_current_job(record_);
  record_.job_document["payoff"] = 1;
  node_.store->put_if_absent("active/pool2," + record_.id, encode_job_record(record_));
  node_.store->put_if_absent("active/pool2,0123456789abcdef," + record_.id, encode_job_record(record_));
  EXPECT_THAT(open_job_store("pool2").list_unfinished_jobs(), IsEmpty());
  EXPECT_EQ(node_.store->list("active/").size(), 1);
}

TEST_F(JobStoreTest, RebuildsIndexOfEachPoolFromRecords) {
  const auto record = submit_current_job(record_);
  job_store_.save_outcome(*submit_current_job(create_record("finished")), {.state = OutcomeState::kCancelled});
  JobRecord old_record = create_record("without pool");
  old_record.submission_time_ms = 1;
  job_store_.submit_job(old_record);
  for (const StoreEntry& entry : node_.store->list("active/")) node_.store->remove(entry.key);
  old_record.id = create_job_id("indexed by another pool");
  open_job_store("other").submit_job(old_record);

  const auto rebuild_and_list = [&](const std::string& pool_id) {
    JobStore job_store = open_job_store(pool_id);
    job_store.rebuild_index();
    return job_store.list_unfinished_jobs();
  };
  EXPECT_THAT(rebuild_and_list("pool2"), IsEmpty());
  EXPECT_THAT(rebuild_and_list("pool"), ElementsAre(record->id));
  EXPECT_THAT(rebuild_and_list("cluster.default"), ElementsAre(create_job_id("without pool")));
}

TEST_F(JobStoreTest, OrdersJobsBySubmissionTimeOfTheirRecords) {
  std::vector<std::string> expected_ids;
  for (int index = 0; index < 10; ++index) {
    JobRecord record = create_record(std::to_string(index));
    record.submission_time_ms = 1005 - index;
    expected_ids.push_back(record.id);
    if (index % 2 == 0) {
      job_store_.submit_job(record);
    } else {
      node_.store->put_if_absent("records/" + record.id, encode_job_record(record));
      node_.store->put_if_absent("active/pool," + record.id, encode_job_record(record));
    }
  }
  put_submission_time(*node_.store, expected_ids[8], 2000);  // Of a lost job with that id.
  EXPECT_EQ(job_store_.list_jobs(10), expected_ids);
  EXPECT_THAT(job_store_.list_jobs(2), ElementsAre(expected_ids[0], expected_ids[1]));
  std::ranges::reverse(expected_ids);
  EXPECT_EQ(job_store_.list_unfinished_jobs(), expected_ids);
}

TEST_F(JobStoreTest, ForgetsKnownRecordAndOutcomeWhenStoreLosesThem) {
  job_store_.submit_job(record_);
  job_store_.save_outcome(record_, {.state = OutcomeState::kCancelled, .error = "cancelled"});
  ASSERT_NE(job_store_.load_record(record_.id), nullptr);
  ASSERT_NE(job_store_.load_outcome(record_), nullptr);
  node_.store->remove("records/" + record_.id);
  node_.store->remove("outcomes/" + record_.id);
  EXPECT_EQ(job_store_.load_record(record_.id), nullptr);
  EXPECT_EQ(job_store_.load_outcome(record_), nullptr);
}

TEST(JobRecordTest, StoresReleaseAndPoolOnlyIfSet) {
  JobRecord record = create_record("nightly");
  EXPECT_THAT(encode_job_record(record), testing::Not(testing::HasSubstr("release")));
  EXPECT_EQ(decode_job_record(encode_job_record(record)).release, "");
  record.release = "0.5.0";
  record.pool_id = "cluster.default";
  EXPECT_EQ(decode_job_record(encode_job_record(record)).release, "0.5.0");
  EXPECT_EQ(decode_job_record(encode_job_record(record)).pool_id, "cluster.default");
}

TEST(JobRecordTest, RejectsMalformedBytes) {
  for (const char* bytes : {"", "\n", "[]\n", "{\"format\":2}\n", "{\"format\":1,\"id\":3,\"state\":\"lost\"}\n"}) {
    EXPECT_THAT([&] { decode_job_record(bytes); }, throws_error(ErrorKind::kInternal, "job record")) << bytes;
    EXPECT_THAT([&] { decode_outcome(bytes); }, throws_error(ErrorKind::kInternal, "outcome")) << bytes;
  }
}

}  // namespace
}  // namespace exactsplit
