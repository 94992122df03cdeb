#include "input/io/read_request.h"

#include "cache/page_pool.h"
#include "input/io/connection_share.h"

namespace exactsplit {
namespace {

// Whole pages let direct I/O write to the buffer without a copy.
Range align_range(const FileReader& reader, Range bytes) {
  if (reader.is_remote()) return bytes;
  return {bytes.begin - bytes.begin % round_up_to_pages(1), std::min(round_up_to_pages(bytes.end), reader.get_size())};
}

}  // namespace

ReadRequest::ReadRequest(std::shared_ptr<const FileReader> reader, Range bytes, JobCache& cache,
                         std::shared_ptr<void> charge)
    : reader_(std::move(reader)),
      bytes_(align_range(*reader_, bytes)),
      part_size_(2 * reader_->get_merged_read_size()),
      parts_((bytes_.size() + part_size_ - 1) / part_size_),
      charge_(std::move(charge)),
      buffer_(cache.allocate_buffer(bytes_.size())) {}

std::shared_ptr<ReadRequest> ReadRequest::start_request(std::shared_ptr<const FileReader> reader, Range bytes,
                                                        JobCache& cache, std::shared_ptr<void> charge) {
  std::shared_ptr<ReadRequest> request(new ReadRequest(std::move(reader), bytes, cache, std::move(charge)));
  for (size_t part_index = 0; part_index < request->parts_.size(); ++part_index) {
    cache.run_in_background([weak_request = std::weak_ptr(request), part_index, owner = get_connection_owner()] {
      const ConnectionOwnerScope scope(owner);
      try {
        if (const auto queued_request = weak_request.lock()) queued_request->complete_part(part_index);
      } catch (const std::exception&) {
        return;  // The consumer repeats the read, and reports the error that is current then.
      }
    });
  }
  return request;
}

ByteView ReadRequest::wait_for_bytes(Range bytes) {
  const InputWaitScope scope;
  const uint64_t offset = bytes.begin - bytes_.begin;
  for (size_t index = offset / part_size_; index * part_size_ < offset + bytes.size(); ++index) complete_part(index);
  return {buffer_.get_span<char>().data() + offset, bytes.size()};
}

void ReadRequest::complete_part(size_t part_index) {
  Part& part = parts_[part_index];
  const std::lock_guard lock(part.mutex);
  if (part.is_complete) return;
  const uint64_t offset = part_index * part_size_;
  const auto destination = buffer_.get_span<char>().subspan(offset, std::min(part_size_, bytes_.size() - offset));
  reader_->run_with_version_check([&] { reader_->read_into(bytes_.begin + offset, destination); });
  part.is_complete = true;
}

}  // namespace exactsplit
