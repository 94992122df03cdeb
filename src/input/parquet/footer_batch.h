#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "input/inventory/input_file.h"
#include "input/parquet/parquet_footer.h"

// A batch holds the parsed footers of consecutive files of an input with many wide files, in about a thirtieth of
// their size. Batches are a cache in the cluster's store, so that one worker reads a footer for all workers and later
// jobs (journal/footer-batches.md). Thread-safe.
namespace exactsplit {

class Store;

// Below these, batches would save less than their store requests cost.
inline constexpr size_t kMinBatchedFileCount = 256;
inline constexpr size_t kMinBatchedColumnCount = 256;
// Larger batches are not stored.
inline constexpr uint64_t kMaxFooterBatchBytes = uint64_t{8} << 20;

// Returns the end of each batch of `file_count` sorted files. The ends depend only on the URIs since the previous end,
// so lists that share a run of files share most of its batches.
std::vector<size_t> list_footer_batch_ends(size_t file_count, const std::function<std::string_view(size_t)>& get_uri);

// Returns the store key of the batch of `files`, or nothing unless all are Parquet files on shared storage whose cached
// content this process has never invalidated.
std::optional<std::string> find_footer_batch_key(std::span<const InputFile> files);

Bytes encode_footers(std::span<const ParquetFooter> footers);
// Returns nothing unless `bytes` is a result of encode_footers.
std::optional<std::vector<ParquetFooter>> decode_footers(ByteView bytes);

// The same for one footer, without its schema if `reference` has the same. Decoding throws kInternal for other bytes.
Bytes encode_footer(const ParquetFooter& footer, const ParquetFooter& reference);
ParquetFooter decode_footer(ByteView bytes, const ParquetFooter& reference);

// Returns nothing if the batch is absent or corrupt. Throws kUnavailable for an outage of the store.
std::optional<std::vector<ParquetFooter>> load_footer_batch(Store& store, const std::string& key, size_t file_count);

// Stores the batch unless it is too large. Throws as Store does.
void store_footer_batch(Store& store, const std::string& key, std::span<const ParquetFooter> footers);

}  // namespace exactsplit
