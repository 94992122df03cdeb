#include "shard/block_transfer.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "blocks/job_blocks.h"
#include "input/dataset.h"
#include "shard/block_export.h"

namespace exactsplit {
namespace {

// A reply has about 10 MB, so that its frame delays others briefly.
constexpr uint64_t kMaxRequestCellCount = uint64_t{1} << 23;

}  // namespace

std::shared_ptr<const RangeSet> find_unreadable_rows(const JobContext& context) {
  return context.cache->find_or_create_object<const RangeSet>(
      {"unreadable_rows", CacheScope::kJob}, [&]() -> SizedObject<const RangeSet> {
        const auto rows = std::make_shared<const RangeSet>(
            RangeSet({0, context.dataset->get_row_count()}).compute_difference(context.dataset->find_readable_rows()));
        return {rows, std::span(rows->get_ranges()).size_bytes()};
      });
}

BlockTransfer::BlockTransfer(const BinSource& source, std::string_view type, std::vector<const ManifestColumn*> columns)
    : source_(source),
      exchange_(get_exchange(source.get_context())),
      columns_(std::move(columns)),
      method_{fmt::format("{}{}", source.get_state_prefix("blocks").name, type), RequestLevel::kLeaf,
              TrafficKind::kBlocks} {
  std::ranges::sort(columns_, {}, &ManifestColumn::name);
  registration_ = exchange_.register_handler(method_, std::bind_front(&BlockTransfer::serve_blocks, this));
}

bool BlockTransfer::needs_transfer(RowRange shard) const {
  return exchange_.is_remote({shard}) &&
         !RangeSet(shard).compute_intersection(*find_unreadable_rows(source_.get_context())).empty();
}

ColumnReads BlockTransfer::list_reads(RowRange shard, ColumnSpan columns) const {
  return needs_transfer(shard) ? ColumnReads() : source_.list_reads(shard, columns);
}

RequestTarget BlockTransfer::select_target(RowRange shard, uint32_t column_group) {
  const std::scoped_lock lock(holders_mutex_);
  const RequestTarget holder{shard, column_group, declined_holder_counts_[column_group]};
  return exchange_.is_remote(holder) ? holder : RequestTarget{shard};
}

// A holder that lacks one block usually lacks all, and asking it first would stall the pipeline.
void BlockTransfer::record_declined(const RequestTarget& target) {
  const std::scoped_lock lock(holders_mutex_);
  uint32_t& count = declined_holder_counts_[*target.column_group];
  count = std::max(count, target.holder_index + 1);
}

Bytes BlockTransfer::encode_argument(const RequestTarget& target, ColumnSpan columns) const {
  ByteWriter writer;
  writer.write_fixed<uint8_t>(target.column_group ? 0 : 1);
  for (const ManifestColumn* column : columns) writer.write_string(column->name);
  return writer.take_bytes();
}

std::optional<Bytes> BlockTransfer::serve_blocks(RowRange shard, ByteView argument) const {
  ByteReader reader(argument);
  const bool builds_blocks = reader.read_fixed<uint8_t>() != 0;
  std::vector<const ManifestColumn*> columns;
  while (!reader.is_at_end()) {
    const ByteView name = reader.read_string();
    const auto column = std::ranges::lower_bound(columns_, name, {}, &ManifestColumn::name);
    if (column == columns_.end() || (*column)->name != name)
      throw_internal("cannot send the blocks of column {:?}: the step does not read it", name);
    if (!builds_blocks && !source_.has_blocks(shard, **column)) return std::nullopt;
    columns.push_back(*column);
  }
  const JobContext& context = source_.get_context();
  const PlannedReads reads = context.dataset->prefetch_reads(source_.list_reads(shard, columns));
  Bytes blocks = export_blocks(source_, shard, columns);
  if (!columns.empty()) context.blocks->mark_exported(context.dataset->get_column_group(columns.front()->name));
  return blocks;
}

void BlockFetcher::send_request(RowRange shard, Request& request) const {
  const Dataset& dataset = *transfer_.source_.get_context().dataset;
  request.target = transfer_.select_target(shard, dataset.get_column_group(request.columns.front()->name));
  if (origin_ == BlockOrigin::kOtherHolder && !request.target.column_group) return;
  request.reply = transfer_.exchange_.send_request(transfer_.method_, request.target,
                                                   transfer_.encode_argument(request.target, request.columns));
}

bool BlockFetcher::needs_blocks(RowRange shard) const {
  return !shard.empty() && transfer_.needs_transfer(shard) && transfer_.source_.count_rows(shard) > 0;
}

std::vector<BlockFetcher::Request> BlockFetcher::send_requests(RowRange shard) const {
  if (!needs_blocks(shard)) return {};
  std::vector<const ManifestColumn*> columns(columns_.begin(), columns_.end());
  std::erase_if(columns, [&](const ManifestColumn* column) { return transfer_.source_.has_blocks(shard, *column); });
  return send_requests(shard, columns);
}

std::vector<BlockFetcher::Request> BlockFetcher::send_requests(RowRange shard, ColumnSpan columns) const {
  const BinSource& source = transfer_.source_;
  const Dataset& dataset = *source.get_context().dataset;
  std::vector<Request> requests;
  for (const ManifestColumn* column : columns) {
    if (requests.empty() || (requests.back().columns.size() + 1) * source.count_rows(shard) > kMaxRequestCellCount ||
        dataset.get_column_group(column->name) != dataset.get_column_group(requests.back().columns.front()->name)) {
      requests.emplace_back();
    }
    requests.back().columns.push_back(column);
  }
  for (Request& request : requests) send_request(shard, request);
  return requests;
}

void BlockFetcher::request_blocks(RowRange shard, RowRange next_shard) {
  pins_.clear();
  shard_ = shard;
  requests_ = shard == next_shard_ ? std::move(next_requests_) : send_requests(shard);
  next_shard_ = next_shard;
  next_requests_ = send_requests(next_shard);
}

void BlockFetcher::receive_blocks() {
  if (!needs_blocks(shard_)) return;
  receive_replies(std::exchange(requests_, {}));
  if (origin_ == BlockOrigin::kOtherHolder) return;
  transfer_.source_.prefetch_columns({&shard_, 1}, columns_);
  // Only a read shows whether a block is usable: it may be corrupt, or on a disk that fails or is late.
  std::vector<const ManifestColumn*> unread_columns;
  for (const ManifestColumn* column : columns_) {
    if (!pins_.emplace_back(pin_blocks(transfer_.source_, shard_, *column))) unread_columns.push_back(column);
  }
  receive_replies(send_requests(shard_, unread_columns));
}

void BlockFetcher::receive_replies(std::vector<Request> requests) {
  for (Request& request : requests) {
    while (request.reply) {
      const std::optional<Bytes> blocks = std::exchange(request.reply, nullptr)->wait_for_reply();
      if (blocks) {
        pins_.push_back(import_blocks(transfer_.source_, shard_, request.columns, *blocks));
      } else if (request.target.column_group) {
        transfer_.record_declined(request.target);
        send_request(shard_, request);
      } else if (transfer_.needs_transfer(shard_)) {
        throw_unavailable("cannot get the blocks of rows {} to {}: their member declines", shard_.begin,
                          shard_.end - 1);
      }
    }
  }
}

}  // namespace exactsplit
