#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "cache/cache.h"
#include "input/io/file_reader.h"

namespace exactsplit {

// A range of a file that is read into one buffer, in concurrent parts if it is large. Thread-safe.
class ReadRequest {
 public:
  // Starts to read on the cache's background threads. Parts that have not begun when the last reference to the request
  // is released are not read. `charge` is held as long as the buffer.
  static std::shared_ptr<ReadRequest> start_request(std::shared_ptr<const FileReader> reader, Range bytes,
                                                    JobCache& cache, std::shared_ptr<void> charge);

  [[nodiscard]] bool contains(Range bytes) const { return bytes_.begin <= bytes.begin && bytes.end <= bytes_.end; }

  // Returns the content of `bytes`, which the request contains. Reads the parts that have not begun or have failed on
  // the calling thread, and throws as FileReader does. The file had its pinned version after each part was read.
  ByteView wait_for_bytes(Range bytes);

 private:
  struct Part {
    std::mutex mutex;
    bool is_complete = false;
  };

  ReadRequest(std::shared_ptr<const FileReader> reader, Range bytes, JobCache& cache, std::shared_ptr<void> charge);

  void complete_part(size_t part_index);

  std::shared_ptr<const FileReader> reader_;
  Range bytes_;
  uint64_t part_size_;
  std::vector<Part> parts_;
  std::shared_ptr<void> charge_;
  Buffer buffer_;
};

}  // namespace exactsplit
