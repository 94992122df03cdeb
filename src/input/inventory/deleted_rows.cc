#include "input/inventory/deleted_rows.h"

#include <algorithm>

#include "common/base64.h"
#include "input/inventory/deleted_rows_builder.h"
#include "model/json_field.h"

namespace exactsplit {
namespace {

constexpr size_t kRunsPerSeekPoint = 256;

// The start of a live run.
struct SeekPoint {
  uint64_t live_index = 0;
  uint64_t stored_index = 0;
  size_t byte_offset = 0;
};

RangeSet convert_to_ranges(std::vector<uint64_t> indices) {
  std::ranges::sort(indices);
  RangeSet ranges;
  for (const uint64_t index : indices) ranges.insert(index);
  return ranges;
}

}  // namespace

struct DeletedRows::Runs {
  // Throws kInternal if `encoded` is invalid.
  explicit Runs(Bytes encoded) : lengths(std::move(encoded)) {
    ByteReader reader(lengths);
    for (size_t run_index = 0; !reader.is_at_end(); ++run_index) {
      if (run_index % kRunsPerSeekPoint == 0)
        seek_points.push_back({end_index - row_count, end_index, lengths.size() - reader.get_remaining().size()});
      const uint64_t live_count = reader.read_varint();
      const uint64_t deleted_count = reader.read_varint();
      if (deleted_count == 0 || (live_count == 0 && run_index > 0) ||
          std::max({live_count, deleted_count, end_index}) > kMaxJsonInteger)
        throw_internal("run_index={} has {} live and {} deleted rows", run_index, live_count, deleted_count);
      row_count += deleted_count;
      end_index += live_count + deleted_count;
    }
  }

  Bytes lengths;
  std::vector<SeekPoint> seek_points;
  uint64_t row_count = 0;
  uint64_t end_index = 0;
};

DeletedRows::DeletedRows(std::vector<uint64_t> stored_indices)
    : DeletedRows(convert_to_ranges(std::move(stored_indices))) {}

DeletedRows::DeletedRows(const RangeSet& stored_indices) {
  DeletedRowsBuilder builder;
  for (const Range run : stored_indices.get_ranges()) builder.append_run(run);
  *this = std::move(builder).build_rows();
}

void DeletedRowsBuilder::append_run(Range run) {
  if (run.end > kMaxJsonInteger)
    throw_refused("cannot delete row_index={}: expected less than {}", run.end - 1, kMaxJsonInteger);
  lengths_.write_varint(run.begin - end_index_);
  lengths_.write_varint(run.size());
  end_index_ = run.end;
}

DeletedRows DeletedRowsBuilder::build_rows() && {
  const std::string text = encode_base64(lengths_.take_bytes());
  return DeletedRows::decode(text);
}

std::string DeletedRows::encode() const { return empty() ? "" : encode_base64(runs_->lengths); }

DeletedRows DeletedRows::decode(std::string_view text) {
  std::optional<Bytes> lengths = decode_base64(text);
  if (!lengths) throw_refused("cannot decode deleted_rows: expected base64");
  DeletedRows rows;
  try {
    if (!lengths->empty()) rows.runs_ = std::make_shared<const Runs>(std::move(*lengths));
  } catch (const Error& error) {
    throw_refused("cannot decode deleted_rows: {}", error.what());
  }
  return rows;
}

uint64_t DeletedRows::get_row_count() const { return empty() ? 0 : runs_->row_count; }

uint64_t DeletedRows::get_memory_bytes() const { return empty() ? 0 : runs_->lengths.size(); }

uint64_t DeletedRows::get_end_index() const { return empty() ? 0 : runs_->end_index; }

std::vector<Range> DeletedRows::find_stored_runs(Range live_indices) const {
  if (live_indices.empty()) return {};
  if (empty()) return {live_indices};
  SeekPoint position =
      *std::prev(std::ranges::upper_bound(runs_->seek_points, live_indices.begin, {}, &SeekPoint::live_index));
  ByteReader reader(ByteView(runs_->lengths).substr(position.byte_offset));
  std::vector<Range> stored_runs;
  while (position.live_index < live_indices.end) {
    const bool is_last = reader.is_at_end();
    const uint64_t live_count = is_last ? live_indices.end - position.live_index : reader.read_varint();
    const Range run = live_indices.compute_intersection({position.live_index, position.live_index + live_count});
    const uint64_t shift = position.stored_index - position.live_index;
    if (!run.empty()) stored_runs.push_back({run.begin + shift, run.end + shift});
    position.live_index += live_count;
    position.stored_index += live_count + (is_last ? 0 : reader.read_varint());
  }
  return stored_runs;
}

uint64_t DeletedRows::find_stored_index(uint64_t live_index) const {
  return find_stored_runs({live_index, live_index + 1}).front().begin;
}

bool DeletedRows::operator==(const DeletedRows& other) const {
  return empty() || other.empty() ? empty() == other.empty() : runs_->lengths == other.runs_->lengths;
}

}  // namespace exactsplit
