#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "model/manifest.h"

namespace exactsplit {

// Without its edges and their sha256, a manifest serves only to check a job's columns.
enum class ManifestContent { kComplete, kWithoutEdges };

// The compact encoding of one column, without a version or checksum, for step results. Edges that are float32 values
// take 2 to 3 bytes each. Decoding recomputes sha256, and throws Error for malformed bytes.
Bytes encode_manifest_column(const ManifestColumn& column);
ManifestColumn decode_manifest_column(ByteView bytes, ManifestContent content = ManifestContent::kComplete);
// Returns the number of edges or categories, without decoding them.
uint64_t get_encoded_edge_count(ByteView column_bytes);

// The stored encoding: versioned, checksummed and permanent. Decoding throws Error for corrupt bytes.
Bytes encode_manifest(const Manifest& manifest);
Manifest decode_manifest(ByteView bytes, ManifestContent decoded_content = ManifestContent::kComplete);
// Returns whether `bytes` equal encode_manifest(manifest), without the memory for that. Throws as decoding does.
bool is_encoding_of(ByteView bytes, const Manifest& manifest);
// Returns the digest, with the memory of one decoded column, or nothing unless encode_manifest can return `bytes`.
// Calls `prepare_column` with each encoded column before it decodes that. Throws as decoding does.
std::optional<std::string> compute_canonical_digest(ByteView bytes,
                                                    const std::function<void(ByteView)>& prepare_column);
// For bytes from a user: every error is kRefused.
Manifest decode_untrusted_manifest(ByteView bytes);

// Read the stored encoding in order, without checking its checksum: first the number of columns, and then the size that
// precedes each encoded column. `read_bytes` returns the next `size` bytes, or throws.
using ManifestSource = std::function<Bytes(size_t size)>;
uint64_t read_manifest_column_count(const ManifestSource& read_bytes);
uint64_t read_manifest_column_size(const ManifestSource& read_bytes);

// The text of `manifest export` and `manifest import`:
// {"columns": [{"edges": ["0.5", ...] | "categories": [...], "kind", "name"}], "format": 1}.
// Export has one chunk for each column, for which it calls `read_column`, and one for the end. It then returns nothing.
// Import also accepts edges that are JSON numbers, and throws kRefused with the JSON path.
std::optional<std::string> export_manifest_json(size_t column_count, size_t chunk_index,
                                                const std::function<ManifestColumn()>& read_column);
Manifest import_manifest_json(std::string_view text);

}  // namespace exactsplit
