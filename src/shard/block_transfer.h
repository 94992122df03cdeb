#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "shard/bin_source.h"
#include "step/member_exchange.h"

namespace exactsplit {

// Returns the rows of the local:// files that this worker lacked when the job first asked. Thread-safe.
std::shared_ptr<const RangeSet> find_unreadable_rows(const JobContext& context);

// Moves blocks to a holder that cannot read their rows. It asks the other holders of the column group, and then the
// shard's member, which builds them. A holder that can read the rows builds its own blocks, which costs less than the
// transfer. Create and destroy it only between steps. Thread-safe.
class BlockTransfer {
 public:
  // `source` must outlive the transfer. `type` distinguishes the transfers of one step, and `columns` are all that
  // their fetchers may name. Both are equal on all members.
  BlockTransfer(const BinSource& source, std::string_view type, std::vector<const ManifestColumn*> columns);

  // Returns whether `shard` is another member's, and this worker cannot read it.
  [[nodiscard]] bool needs_transfer(RowRange shard) const;

  // Like BinSource::list_reads, but without those of a shard that needs a transfer.
  [[nodiscard]] ColumnReads list_reads(RowRange shard, ColumnSpan columns) const;

 private:
  friend class BlockFetcher;

  // Returns the first member that may have the column group: another holder that has not declined, or else the shard's.
  [[nodiscard]] RequestTarget select_target(RowRange shard, uint32_t column_group);
  void record_declined(const RequestTarget& target);
  [[nodiscard]] Bytes encode_argument(const RequestTarget& target, ColumnSpan columns) const;
  [[nodiscard]] std::optional<Bytes> serve_blocks(RowRange shard, ByteView argument) const;

  const BinSource& source_;
  MemberExchange& exchange_;
  std::vector<const ManifestColumn*> columns_;  // In name order.
  ExchangeMethod method_;
  std::mutex holders_mutex_;
  std::map<uint32_t, uint32_t> declined_holder_counts_;  // By column group.
  std::shared_ptr<void> registration_;
};

enum class BlockOrigin : uint8_t {
  kAnyMember,
  kOtherHolder,  // No member builds a block, and none that is present is read.
};

// Fetches the missing blocks of some columns for one shard after the other. Not thread-safe.
class BlockFetcher {
 public:
  // The arguments must outlive the fetcher.
  BlockFetcher(BlockTransfer& transfer, ColumnSpan columns, BlockOrigin origin = BlockOrigin::kAnyMember)
      : transfer_(transfer), columns_(columns), origin_(origin) {}

  // Starts to fetch the missing blocks of both shards, if they need a transfer. `next_shard` may be empty.
  void request_blocks(RowRange shard, RowRange next_shard);

  // Waits for the blocks of that `shard`, and replaces those that this worker's disk does not return. The source can
  // read them until the next request_blocks, even without room to keep them. Throws as PendingReply does, and
  // kUnavailable if the shard's member declines. From BlockOrigin::kOtherHolder, blocks may stay missing.
  void receive_blocks();

 private:
  struct Request {
    RequestTarget target;
    std::vector<const ManifestColumn*> columns;  // Of one column group.
    std::unique_ptr<PendingReply> reply;
  };

  [[nodiscard]] bool needs_blocks(RowRange shard) const;
  [[nodiscard]] std::vector<Request> send_requests(RowRange shard) const;
  [[nodiscard]] std::vector<Request> send_requests(RowRange shard, ColumnSpan columns) const;
  void receive_replies(std::vector<Request> requests);
  void send_request(RowRange shard, Request& request) const;

  BlockTransfer& transfer_;
  ColumnSpan columns_;
  BlockOrigin origin_;
  RowRange shard_;
  std::vector<Request> requests_;
  RowRange next_shard_;
  std::vector<Request> next_requests_;
  std::vector<std::shared_ptr<void>> pins_;
};

}  // namespace exactsplit
