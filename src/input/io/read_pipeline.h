#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "cache/cache.h"
#include "input/io/read_ahead.h"
#include "input/io/read_request.h"

namespace exactsplit {

struct FileExtent {
  std::shared_ptr<const FileReader> reader;
  Range bytes;  // Not empty, and inside the file.
};

// Fetches file extents ahead of the threads that decode them (journal/read-pipeline.md). Reads are planned in about the
// order of their use. Distances in that order are measured in bytes. Extents that are near each other both in a file
// and in that order share one request, and so do extents that overlap. Buffers are charged to the cache, up to a
// quarter of it. Thread-safe.
class ReadPipeline {
 public:
  class Read;

  // `cache` must outlive the pipeline, and the pipeline its reads. No destructor waits for the input.
  explicit ReadPipeline(JobCache& cache) : cache_(cache), max_held_bytes_(cache.get_capacity_bytes() / 4) {}

  // Appends a read of one or more `extents` to the order. Performs no I/O.
  [[nodiscard]] std::unique_ptr<Read> plan_read(std::vector<FileExtent> extents);

  // Returns the position in the order that the next planned read will have.
  [[nodiscard]] uint64_t get_end_position() const;

  // Returns whether more planned reads could change the requests that prefetch_from(position) starts.
  [[nodiscard]] bool needs_more_reads(uint64_t position) const;

  // Starts the requests of the reads that are due soon after `position`, as far as memory allows.
  void prefetch_from(uint64_t position);

  // Returns the greatest distance in the order between extents of the reader's file that share a request.
  [[nodiscard]] uint64_t get_merge_distance(const FileReader& reader) const;

  // Returns a ReadAhead for one pass, which reads `column_names` in this order.
  [[nodiscard]] std::shared_ptr<ReadAhead> create_read_ahead(std::vector<std::string> column_names);
  // The same, but returns the shared one if that exists.
  [[nodiscard]] std::shared_ptr<ReadAhead> select_read_ahead(std::vector<std::string> column_names);
  // Returns a ReadAhead that steps share while it exists. They read `column_names`, a few in each.
  [[nodiscard]] std::shared_ptr<ReadAhead> share_read_ahead(std::vector<std::string> column_names);

  [[nodiscard]] const JobCache& get_cache() const { return cache_; }

 private:
  struct PlannedExtent : FileExtent {
    uint64_t position = 0;
    std::shared_ptr<ReadRequest> request;  // Null until it has started.
  };
  using FileOffset = std::pair<const FileReader*, uint64_t>;
  using ExtentMap = std::multimap<FileOffset, PlannedExtent>;
  struct MemoryAccount;

  // The caller of these methods holds mutex_.
  bool try_start_merged_request(ExtentMap::iterator extent, uint64_t read_size_bytes);
  void start_request(ExtentMap::iterator first, ExtentMap::iterator end, Range bytes);
  bool try_reserve(uint64_t size_bytes);

  JobCache& cache_;
  const uint64_t max_held_bytes_;
  mutable std::mutex mutex_;
  ExtentMap extents_;
  std::map<uint64_t, Read*> reads_by_end_position_;
  uint64_t end_position_ = 0;
  uint64_t prefetch_distance_ = 0;
  uint64_t planning_distance_ = 0;
  std::shared_ptr<MemoryAccount> account_;  // Null while there is no read.
  std::weak_ptr<ReadAhead> shared_read_ahead_;
  ReadAhead::JobState read_ahead_state_{cache_};
};

// One planned read. Its destructor releases its buffers. Not thread-safe.
class ReadPipeline::Read {
 public:
  explicit Read(ReadPipeline& pipeline) : pipeline_(pipeline) {}
  Read(const Read&) = delete;
  Read& operator=(const Read&) = delete;
  ~Read();

  // If the next extent begins at `offset` of the reader's file, waits for it and returns its content, which is valid
  // until the next call. Otherwise, or if it does not fit in memory, returns nothing, and the caller reads the file.
  // Throws as FileReader does.
  ByteView take_extent(const FileReader& reader, uint64_t offset);

 private:
  friend class ReadPipeline;

  void start_next_extents();

  ReadPipeline& pipeline_;
  Range positions_;
  std::vector<ExtentMap::iterator> extents_;
  size_t taken_count_ = 0;    // These extents are no longer in the map.
  size_t started_count_ = 0;  // At least this many extents are taken or have a request.
  std::shared_ptr<ReadRequest> current_request_;
};

}  // namespace exactsplit
