#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "shard/bin_source.h"
#include "step/member_exchange.h"

namespace exactsplit {

// Per-row data that the shard's member computes, and other members fetch from it. The cache keeps it until the job
// ends, also for a later object of the same type. Create and destroy it only between steps. Thread-safe.
class SharedRowArray {
 public:
  // Returns the encoded values of the shard's rows, in counting order. It reads only the input and this worker's
  // blocks. Any member calls it if the shard's member does not answer.
  using Encoder = std::function<Bytes(RowRange shard)>;

  // `source` must outlive the array. `type` is as in BinSource::get_state_key, and determines the content in the job.
  SharedRowArray(const BinSource& source, std::string type, Encoder encode);

  // Starts to fetch the array unless it is cached or local. The reply is held, uncharged, until get_array.
  void prefetch_array(RowRange shard);
  // Throws as the encoder does, and StepCancelledError.
  [[nodiscard]] std::shared_ptr<const Bytes> get_array(RowRange shard);
  // Returns null unless the array is cached. Never blocks.
  [[nodiscard]] std::shared_ptr<const Bytes> find_array(RowRange shard) const;

 private:
  [[nodiscard]] Bytes load_array(RowRange shard);

  const BinSource& source_;
  MemberExchange& exchange_;
  std::string type_;
  Encoder encode_;
  ExchangeMethod method_;
  std::mutex mutex_;
  std::map<RowRange, std::unique_ptr<PendingReply>> replies_;  // Null while a thread loads the array.
  std::shared_ptr<void> registration_;
};

// Returns the array of the rows' classes and strata, for ClassPlanes. All such arrays of `source` share their data.
SharedRowArray create_class_array(const BinSource& source);

}  // namespace exactsplit
