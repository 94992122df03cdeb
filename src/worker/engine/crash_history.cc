#include "worker/engine/crash_history.h"

#include <algorithm>

#include "net/address.h"

namespace exactsplit {
namespace {

RangeSet decode_rows(const wire::CrashRecord& crash) {
  RangeSet rows;
  for (const wire::Range& range : crash.rows()) rows.insert(decode_range(range));
  return rows;
}

bool has_same_host(const std::string& first_address, const std::string& second_address) {
  return !first_address.empty() && !second_address.empty() &&
         parse_address(first_address).host == parse_address(second_address).host;
}

void assess_pair(const wire::CrashRecord& first, const wire::CrashRecord& second,
                 const std::vector<WorkerIdentity>& workers, CrashHistory& history) {
  const RangeSet rows = decode_rows(first).compute_intersection(decode_rows(second));
  if (rows.empty()) return;
  const auto is_colocated = [&first](const WorkerIdentity& worker) {
    return has_same_host(worker.api_address, first.api_address());
  };
  const bool has_other_machine = !std::ranges::all_of(workers, is_colocated);
  const bool may_be_restart =
      first.crash_time_ms() <= second.start_time_ms() || second.crash_time_ms() <= first.start_time_ms();
  if (!has_same_host(first.api_address(), second.api_address()) || (!may_be_restart && !has_other_machine))
    return history.refused_rows.insert(rows);
  history.refused_rows.insert(rows.compute_intersection(history.crashing_rows));
  history.crashing_rows.insert(rows);
  for (const WorkerIdentity& worker : workers) {
    const bool has_crashed_address =
        worker.api_address == first.api_address() || worker.api_address == second.api_address();
    if (has_other_machine ? is_colocated(worker) : has_crashed_address)
      history.suspected_readers.insert(worker.incarnation);
  }
}

}  // namespace

CrashHistory assess_crashes(const std::vector<wire::CrashRecord>& crashes, const std::vector<WorkerIdentity>& workers) {
  CrashHistory history;
  for (size_t index = 0; index < crashes.size(); ++index) {
    for (size_t other_index = 0; other_index < index; ++other_index)
      assess_pair(crashes[other_index], crashes[index], workers, history);
  }
  return history;
}

}  // namespace exactsplit
