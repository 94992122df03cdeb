#include "blocks/batched_read.h"

#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <utility>

namespace exactsplit {
namespace {

// One thread's queue of Linux's native asynchronous I/O. Containers usually permit it, unlike io_uring.
class AioContext {
 public:
  AioContext() {
    if (::syscall(SYS_io_setup, kMaxBatchedReadCount, &context_) != 0) context_ = 0;
  }
  AioContext(const AioContext&) = delete;
  AioContext& operator=(const AioContext&) = delete;
  ~AioContext() { destroy_context(); }

  // Leaves any number of `reads` incomplete.
  void try_reads(std::span<FileRead> reads) {
    if (context_ == 0) return;
    std::array<iocb, kMaxBatchedReadCount> requests{};
    std::array<iocb*, kMaxBatchedReadCount> pointers{};
    for (size_t index = 0; index < reads.size(); ++index) {
      iocb& request = requests.at(index);
      request.aio_data = index;
      request.aio_lio_opcode = IOCB_CMD_PREAD;
      request.aio_fildes = reads[index].descriptor;
      request.aio_buf = reinterpret_cast<uintptr_t>(reads[index].output.data());
      request.aio_nbytes = reads[index].output.size();
      request.aio_offset = static_cast<int64_t>(reads[index].offset);
      pointers[index] = &request;
    }
    std::array<io_event, kMaxBatchedReadCount> events{};
    for (int64_t running_count = ::syscall(SYS_io_submit, context_, reads.size(), pointers.data());
         running_count > 0;) {
      const int64_t count = ::syscall(SYS_io_getevents, context_, running_count, running_count, events.data(), nullptr);
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) return destroy_context();
      for (const io_event& event : std::span(events).first(count))
        reads[event.data].is_complete = std::cmp_equal(event.res, reads[event.data].output.size());
      running_count -= count;
    }
  }

 private:
  // Waits for the running reads.
  void destroy_context() {
    if (context_ != 0) ::syscall(SYS_io_destroy, std::exchange(context_, 0));
  }

  aio_context_t context_ = 0;
};

}  // namespace

void read_file_ranges(std::span<FileRead> reads) {
  if (reads.size() > 1) {
    thread_local AioContext context;
    context.try_reads(reads);
  }
  for (FileRead& read : reads) {
    if (read.is_complete) continue;
    const ssize_t size =
        ::pread(read.descriptor, read.output.data(), read.output.size(), static_cast<off_t>(read.offset));
    read.is_complete = std::cmp_equal(size, read.output.size());
  }
}

}  // namespace exactsplit
