#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <future>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "blocks/block_key.h"
#include "cache/cache.h"
#include "store/store.h"

namespace exactsplit {

class PathScope;

struct ArchivedBlock {
  BlockKey key;
  ByteView content;
};

// An object has blocks of the same rows and column group, each with its whole key, under the Store's checksum.
Bytes encode_block_object(std::span<const ArchivedBlock> blocks);
// The contents refer to `bytes`. Throws kInternal if those are malformed.
std::vector<ArchivedBlock> decode_block_object(ByteView bytes);

// One job's access to blocks in shared storage, as objects named STRIPE/ROWS-COLUMN_GROUP-KEYS. Each stripe is listed
// once. A read that fails or times out is a miss, and after a few of them the archive counts as empty. Thread-safe.
class BlockArchive {
 public:
  using Importer = std::function<void(const ArchivedBlock&)>;

  // Performs no I/O. `cache` runs the requests, and must outlive this object. Throws as open_store does.
  BlockArchive(const std::string& uri, JobCache& cache);

  // Returns false if the block is known to be absent, or its group has been imported. Does not block.
  [[nodiscard]] bool may_contain_block(const BlockKey& key);
  // Starts to download the block's group, if there is memory for that.
  void prefetch_group(const BlockKey& key);
  // Passes all blocks of that group to `import_block`. Later calls for it do nothing, and concurrent ones wait.
  // Without memory to reserve, the calling thread holds one object in place of the input that it would decode.
  void import_group(const BlockKey& key, const Importer& import_block);

  // Returns whether an object has exactly `keys`, which share their rows and group, and has not failed a read.
  [[nodiscard]] bool contains_object(std::span<const BlockKey> keys);
  // Returns a function that writes that object, owns its data, and throws as Store::overwrite does. With a `scope`,
  // it writes only below the output prefixes, and throws as PathScope does.
  [[nodiscard]] std::function<void()> create_upload(std::span<const ArchivedBlock> blocks,
                                                    std::shared_ptr<const PathScope> scope = nullptr);

 private:
  using Clock = std::chrono::steady_clock;
  struct Remote;
  struct NamedObject {
    std::string name;
    Bytes content;
  };
  // Of one object, since a group has one for each set of columns and rules that was prepared.
  struct Download {
    std::string prefix;
    Clock::time_point start_time;
    std::shared_future<std::optional<NamedObject>> object;
    std::optional<Reservation> reservation;
  };

  std::optional<Reservation> try_reserve_object(const BlockKey& key);

  // These require mutex_.
  std::shared_future<void> start_listing(const std::string& stripe_prefix);
  // Requests the group's first intact object after `previous_name`.
  Download start_download(const BlockKey& key, std::optional<Reservation> reservation,
                          const std::string& previous_name = "");

  JobCache& cache_;
  const std::shared_ptr<Remote> remote_;  // Shared with the requests, which may outlive the archive.
  std::mutex mutex_;
  std::map<std::string, std::shared_future<void>> listings_;  // By the stripe's prefix.
  std::list<Download> prefetches_;                            // Oldest first.
  std::map<std::string, std::once_flag> imports_;             // By the group's prefix.
  std::set<std::string> imported_prefixes_;
};

}  // namespace exactsplit
