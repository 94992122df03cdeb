#include "jobs/checks/subject_overlap.h"

#include <algorithm>
#include <mutex>

#include "common/canonical_json.h"
#include "common/hash.h"
#include "input/dataset.h"
#include "jobs/policy/row_chunks.h"
#include "jobs/reuse/cached_step.h"
#include "model/job.h"
#include "shard/row_classes.h"

namespace exactsplit {
namespace {

// An overlap of one subject in 1,000 is missed with a probability of 10^-7.
constexpr size_t kSampledSubjectCount = size_t{1} << 14;

// Calls visit_subject(hash) for each of `rows` that `classes` do not mark as filtered, and that has a subject.
void visit_subjects(const JobContext& context, RowRange rows, std::span<const uint8_t> classes,
                    const auto& visit_subject) {
  const TextColumn column = context.dataset->read_texts(context.job->settings.treatment.subject_column.value(), rows,
                                                        ignore_filtered_rows(classes));
  for (size_t row = 0; row < classes.size(); ++row) {
    if (classes[row] == kFilteredRowClass) continue;
    if (const std::string& subject = column.texts[column.codes[row]]; !subject.empty())
      visit_subject(compute_checksum(subject));
  }
}

DistinctSample merge_samples(std::span<const ByteView> partials) {
  DistinctSample sample(kSampledSubjectCount);
  for (const ByteView partial : partials) {
    ByteReader reader(partial);
    sample.add_encoded_sample(reader);
  }
  return sample;
}

Bytes encode_sample(const DistinctSample& sample) {
  ByteWriter writer;
  sample.encode_sample(writer);
  return writer.take_bytes();
}

class SubjectSampleStep final : public SummaryStep {
 public:
  SubjectSampleStep(const JobContext& context, double progress)
      : SummaryStep("subjects", {progress, progress}), context_(context) {}

  Bytes compute_partial(const TileTask& /*task*/, RowRange shard) override {
    std::mutex mutex;
    DistinctSample sample(kSampledSubjectCount);
    visit_classified_chunks(context_, shard, {&context_.job->settings.treatment.subject_column.value(), 1},
                            [&](RowRange rows, std::span<const uint8_t> classes) {
                              std::vector<uint64_t> hashes;
                              visit_subjects(context_, rows, classes, [&](uint64_t hash) { hashes.push_back(hash); });
                              const std::scoped_lock lock(mutex);
                              for (const uint64_t hash : hashes) sample.add_hash(hash, 1);
                            });
    return encode_sample(sample);
  }

  Bytes merge_partials(const TileTask& /*task*/, std::span<const ByteView> partials) override {
    return encode_sample(merge_samples(partials));
  }

 private:
  const JobContext& context_;
};

// Returns the training rows of each of `subjects`. Their labels and treatments need not be valid.
Counters count_subject_rows(const JobContext& context, const DistinctSample::Entries& subjects, RowRange shard) {
  std::vector<std::string> column_names = {context.job->settings.treatment.subject_column.value()};
  for (const FilterCondition& condition : context.job->settings.filter) column_names.push_back(condition.column);
  return sum_chunk_counters(context, shard, column_names, subjects.size(), [&](RowRange rows, Counters& counters) {
    RowClasses classes(rows.size());
    mark_filtered_rows(context, rows, classes);
    visit_subjects(context, rows, classes, [&](uint64_t hash) {
      if (hash > subjects.back().first) return;
      const auto subject = std::ranges::lower_bound(subjects, std::pair(hash, uint64_t{0}));
      counters[subject - subjects.begin()] += subject->first == hash;
    });
  });
}

}  // namespace

std::unique_ptr<Step> SubjectOverlap::create_step(double progress) const {
  if (is_done_) return nullptr;
  const Bytes description =
      compute_row_class_digest(context_) +
      context_.dataset->encode_column_rules(context_.job->settings.treatment.subject_column.value(), true);
  if (!subjects_)
    return create_cached_step(std::make_unique<SubjectSampleStep>(context_, progress), context_,
                              "sample" + description);
  return create_cached_step(
      std::make_unique<CounterStep>(
          "subjects", ProgressRange{progress, progress},
          std::bind_front(count_subject_rows, std::cref(training_context_), std::cref(*subjects_))),
      context_, "overlap" + description + compute_row_class_digest(training_context_));
}

void SubjectOverlap::apply_decision(const ResultEntries& decision) {
  if (!subjects_) {
    const ByteView encoded = SummaryStep::get_sum(decision);
    subjects_ = merge_samples({&encoded, 1}).list_entries();
    return;
  }
  is_done_ = true;
  const Counters row_counts = CounterStep::read_decision(decision);
  const size_t shared_count = row_counts.size() - std::ranges::count(row_counts, 0);
  if (shared_count == 0) return;
  throw_invalid_input(
      "cannot estimate uplift: values of column {} have both evaluated rows and training rows, which pass the policy's "
      "filter: {} of {} {}subjects\ndraw the holdout by customer or other subject, so that none is on both sides\nif "
      "the policy was not "
      "trained on these subjects, pass an input that has only the evaluated rows, or --independent-rows",
      quote_text(context_.job->settings.treatment.subject_column.value()), shared_count, row_counts.size(),
      row_counts.size() == kSampledSubjectCount ? "sampled " : "");
}

}  // namespace exactsplit
