#include "worker/inventory/inventory_service.h"

#include <algorithm>

#include "common/canonical_json.h"
#include "common/hash.h"
#include "input/inspection/table_inventory.h"
#include "input/inventory/inventory_agreement.h"
#include "input/listing/path_viewer.h"
#include "input/paths/file_uri.h"
#include "model/job.h"
#include "store/concurrent_calls.h"
#include "store/content_object.h"
#include "store/object_format.h"
#include "worker/inventory/file_inspector.h"
#include "worker/job_store/job_store.h"
#include "worker/relay/object_relay.h"
#include "worker/runtime/not_found_error.h"

namespace exactsplit {
namespace {

std::string get_inventory_key(const std::string& digest) {
  if (!is_digest(digest)) {
    throw_refused("invalid inventory digest {}: expected 64 lower-case hexadecimal digits", quote_text(digest));
  }
  return "inventories/" + digest;
}

[[noreturn]] void throw_not_found(const std::string& digest) {
  throw MissingObjectError(
      get_inventory_key(digest),
      fmt::format("cannot find inventory={} in the store; create it with `exactsplit inventory`", digest));
}

void check_paths(const JobInput& input) {
  // Twice what the kernel accepts, so every file's URI fits.
  constexpr size_t kMaxPathBytes = 8192;
  constexpr size_t kMaxPathCount = 500'000;
  // `verify` lists each file of a directory.
  if (input.paths.size() > kMaxPathCount && !input.is_replay) {
    throw_refused("invalid job at $.input.paths: expected at most {} paths, found {}; name directories or patterns",
                  kMaxPathCount, input.paths.size());
  }
  for (size_t index = 0; index < input.paths.size(); ++index) {
    const std::string& path = input.paths[index];
    if (path.size() > kMaxPathBytes) {
      throw_refused("invalid job at $.input.paths[{}]: expected at most {} bytes, found {}", index, kMaxPathBytes,
                    path.size());
    }
    if (!is_uri(path) && !path.starts_with('/')) {
      throw_refused("invalid job at $.input.paths[{}]: expected an absolute path or a URI, found {}", index,
                    quote_text(path));
    }
  }
}

// An earlier release takes an inventory of a later format for a corrupt one, unless its object has a later version.
uint32_t choose_object_version(const Inventory& inventory) {
  return inventory.reader_version > kReaderVersionOfRelease06   ? 4
         : inventory.reader_version > kReaderVersionOfRelease05 ? 3
         : inventory.reader_version > kReaderVersionOfRelease04 ? 2
                                                                : 1;
}

std::string get_listing_key(const std::string& digest) { return "listings/" + digest; }

void put_listing(Store& store, const std::string& digest, ByteView bytes) {
  record_content_use(store, get_listing_key(digest));
  put_content_object(store, get_listing_key(digest), bytes);
  protect_content_object(store, get_listing_key(digest));
}

}  // namespace

InventoryService::InventoryService(Store& store, JobStore& job_store, ObjectRelay& object_relay,
                                   const FileInspector& file_inspector, uint64_t cache_bytes)
    : store_(store),
      job_store_(job_store),
      object_relay_(object_relay),
      file_inspector_(file_inspector),
      cache_bytes_(cache_bytes),
      inventories_(cache_bytes) {}

void InventoryService::validate_input(const Job& job, FileListMemory& memory) {
  check_paths(job.input);
  if (job.input.inventory) {
    // The caches outlive a restore of the store.
    if (!has_inventory(*job.input.inventory)) throw_not_found(*job.input.inventory);
    check_inventory_agreement(*load_inventory(*job.input.inventory, std::nullopt, memory), job.input);
  } else if (std::ranges::any_of(job.input.paths, is_local_uri)) {
    throw_refused(
        "invalid job at $.input.inventory: it is required for local:// paths, because a worker that is down hides its "
        "files; set it to the digest that `exactsplit inventory` prints");
  }
}

std::string InventoryService::create_listing(const JobInput& input, FileListMemory& memory) {
  PathView view = file_inspector_.view_paths(input, memory);
  const Bytes bytes = encode_path_listing(view.listing);
  const ListingToken token = ListingToken::create_token(std::move(view.origin), bytes);
  if (!token.digest.empty()) put_listing(store_, token.digest, bytes);
  return format_listing_token(token);
}

std::string InventoryService::store_listing(ByteView encoded_listing) {
  std::ignore = decode_path_listing(encoded_listing);
  std::string digest = compute_sha256(encoded_listing);
  put_listing(store_, digest, encoded_listing);
  return digest;
}

PathView InventoryService::load_view(const std::string& token, FileListMemory& memory) {
  ListingToken parsed = parse_listing_token(token);
  if (!parsed.digest.empty()) {
    const std::string key = get_listing_key(parsed.digest);
    // The stored bytes, and the decoded listing.
    memory.reserve_bytes(2 * get_content_object_size(store_, key).value_or(0));
    std::optional<Bytes> bytes = read_content_object(store_, key);
    if (!bytes) {
      throw MissingObjectError(key,
                               fmt::format("cannot find listing={} in the store; submit the job again", parsed.digest));
    }
    parsed.content = std::move(*bytes);
  }
  return {std::move(parsed.origin), decode_path_listing(parsed.content)};
}

void InventoryService::validate_listing(const std::string& token, const JobInput& input, FileListMemory& memory) {
  const PathListing listing = load_view(token, memory).listing;
  // Clients are upgraded after the workers. These reader versions list the same files, unless the later one refuses.
  JobInput listed_input = input;
  if (listing.reader_version >= kReaderVersionOfRelease06)
    listed_input.reader_version = std::min(input.reader_version, listing.reader_version);
  if (listing.paths_checksum == compute_paths_checksum(listed_input)) return;
  throw_refused(
      "invalid query parameter listing: it was taken for another job, or by a client of another release "
      "(reader_version={}, "
      "expected {}); list this job again",
      listing.reader_version, input.reader_version);
}

std::shared_ptr<const Inventory> InventoryService::pin_inventory(
    const JobRecord& record, const Job& job, TaskRunner& task_runner, FileListMemory& memory, bool is_new_job,
    const std::function<void(const std::string&)>& check_digest) {
  const auto load_pinned_inventory = [&](const std::string& digest) {
    if (!is_new_job) restore_inventory(record, digest, task_runner, memory);
    return load_inventory(digest, std::nullopt, memory);
  };
  // The record pins it, and the submission validated it.
  if (job.input.inventory) return load_pinned_inventory(*job.input.inventory);
  const std::string key = get_pin_key(record);
  if (std::optional<Bytes> digest = is_new_job ? std::nullopt : store_.get(key)) return load_pinned_inventory(*digest);
  // The pin of release 0.2.0 does not name its record, so a job that a restore has lost may have written it. It counts
  // only if the paths give the same inventory again, so it need not be read.
  std::shared_ptr<const Inventory> inventory = create_job_inventory(record, task_runner, memory);
  if (check_digest) check_digest(inventory->digest);
  // A job that loses its pin and its plans starts again.
  bool is_pinned = false;
  run_concurrently(
      [&] {
        is_pinned = is_new_job ? store_.put_unconfirmed(key, encode_object(inventory->digest))
                               : store_.put_without_barrier(key, inventory->digest);
      },
      // Against earlier removals. After a concurrent one, restore_inventory stores the inventory again.
      [&] { protect_content_object(store_, get_inventory_key(inventory->digest)); });
  if (is_pinned) return inventory;
  inventory.reset();
  if (std::optional<Bytes> digest = store_.get_without_barrier(key)) return load_pinned_inventory(*digest);
  throw_unavailable("cannot read key={}, which the store reports as present", key);
}

std::shared_ptr<const Inventory> InventoryService::create_job_inventory(const JobRecord& record,
                                                                        TaskRunner& task_runner,
                                                                        FileListMemory& memory) {
  if (!record.listing_refusal.empty()) throw_refused("{}", record.listing_refusal);
  const std::optional<PathView> view =
      record.listing.empty() ? std::nullopt : std::optional(load_view(record.listing, memory));
  const nlohmann::json document = job_store_.complete_job_document(record);
  auto inventory = create_inventory(document, task_runner, memory, view ? &*view : nullptr, record.table_commit);
  if (inventory->table && !record.table_commit && record.default_reader_version > kReaderVersionOfRelease06) {
    if (const JobInput input = parse_job(document).input; may_select_current_s3_table(input)) {
      throw_refused(
          "cannot read table {}: S3 did not show its last commit when the job was submitted, so it may have later "
          "rows; submit the job again, or set input.snapshot to a version or an id",
          quote_text(input.paths.front()));
    }
  }
  return inventory;
}

void InventoryService::restore_inventory(const JobRecord& record, const std::string& digest, TaskRunner& task_runner,
                                         FileListMemory& memory) {
  if (has_inventory(digest)) return;
  if (const auto cached = inventories_.find(digest)) return store_inventory(*cached);
  if (create_job_inventory(record, task_runner, memory)->digest == digest) return;
  throw MissingObjectError(
      get_inventory_key(digest),
      fmt::format("cannot resume the job: the store lacks its inventory={}, and its input has changed; submit it again",
                  digest));
}

bool InventoryService::has_inventory(const std::string& digest) {
  return get_content_object_size(store_, get_inventory_key(digest)).has_value();
}

void InventoryService::store_inventory(const Inventory& inventory) {
  record_content_use(store_, get_inventory_key(inventory.digest));
  put_inventory(inventory);
  protect_content_object(store_, get_inventory_key(inventory.digest));
  store_.confirm_puts();
}

Bytes InventoryService::put_inventory(const Inventory& inventory) {
  return put_moved_content(store_, get_inventory_key(inventory.digest), encode_inventory(inventory),
                           choose_object_version(inventory));
}

bool InventoryService::try_retain_small_inventory(const Inventory& inventory) {
  return try_retain_small_content(store_, get_inventory_key(inventory.digest), encode_inventory(inventory),
                                  choose_object_version(inventory));
}

std::shared_ptr<const Inventory> InventoryService::create_inventory(const nlohmann::json& job_document,
                                                                    TaskRunner& task_runner, FileListMemory& memory,
                                                                    const PathView* view,
                                                                    const std::optional<TableCommit>& s3_commit) {
  const JobInput input = parse_job(job_document).input;
  check_paths(input);
  if (!input.expected_row_count && std::ranges::any_of(input.paths, is_local_uri)) {
    throw_refused(
        "invalid job at $.input.expected_row_count: it is required for local:// paths, because a worker that is down "
        "hides its files");
  }
  const auto inventory = std::make_shared<const Inventory>(
      file_inspector_.build_inventory(job_document, view, task_runner, memory, s3_commit));
  Bytes bytes = put_inventory(*inventory);
  cache_inventory(inventory, bytes.size());
  object_relay_.cache_object(get_inventory_key(inventory->digest), std::move(bytes));
  return inventory;
}

std::shared_ptr<const Inventory> InventoryService::create_viewed_inventory(const nlohmann::json& job_document,
                                                                           TaskRunner& task_runner,
                                                                           FileListMemory& memory) {
  const JobInput input = parse_job(job_document).input;
  check_paths(input);
  const auto view = has_plain_paths(input) ? std::optional(file_inspector_.view_paths(input, memory)) : std::nullopt;
  auto inventory = create_inventory(job_document, task_runner, memory, view ? &*view : nullptr);
  record_content_use(store_, get_inventory_key(inventory->digest));
  if (!store_.contains(get_inventory_key(inventory->digest))) put_inventory(*inventory);
  protect_content_object(store_, get_inventory_key(inventory->digest));
  store_.confirm_puts();
  return inventory;
}

void InventoryService::cache_inventory(const std::shared_ptr<const Inventory>& inventory, uint64_t encoded_bytes) {
  // The cache would keep one oversized value, which nothing reserves once its job has ended.
  const uint64_t size_bytes = encoded_bytes + inventory->files.size() * sizeof(InputFile);
  if (size_bytes <= cache_bytes_) inventories_.insert(inventory->digest, inventory, size_bytes);
}

std::shared_ptr<const Inventory> InventoryService::load_inventory(const std::string& digest,
                                                                  const std::optional<WorkerIdentity>& upstream,
                                                                  FileListMemory& memory) {
  if (auto inventory = inventories_.find(digest)) return inventory;
  const std::string key = get_inventory_key(digest);
  // With an upstream worker, the job's admission has checked the size.
  if (!upstream) {
    constexpr uint64_t kMinBytesPerStoredByte = 2;
    constexpr uint64_t kMaxBytesPerStoredByte = 20;
    const uint64_t stored_bytes = get_content_object_size(store_, key).value_or(0);
    memory.reserve_bytes(kMinBytesPerStoredByte * stored_bytes, kMaxBytesPerStoredByte * stored_bytes);
  }
  std::shared_ptr<const Inventory> inventory;
  uint64_t size_bytes = 0;
  object_relay_.decode_object(key, upstream, [&](const Bytes& bytes) {
    size_bytes = estimate_encoded_file_list_memory(bytes);
    if (!memory.try_reserve(size_bytes)) return;  // An exception would mark the object as corrupt.
    const auto decoded = std::make_shared<const Inventory>(decode_inventory(bytes));
    if (decoded->digest != digest) throw_internal("its content has digest={}", decoded->digest);
    cache_inventory(decoded, bytes.size());
    inventory = decoded;
  });
  if (!inventory && size_bytes != 0) memory.throw_shortage(size_bytes, size_bytes);
  if (!inventory) throw_not_found(digest);
  return inventory;
}

}  // namespace exactsplit
