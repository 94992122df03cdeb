#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "store/object_reader.h"
#include "store/store.h"

// Content objects are those whose key ends with a digest of their content: inventories and manifests. All functions
// block and throw as Store does.
namespace exactsplit {

// A backup lists "outcomes/" before it lists this subdirectory, whether it copies recursively or in key order. So a
// backup that has an outcome also has every object that was stored here before that outcome.
inline const std::string kRetainedPrefix = "outcomes/objects/";

// While `gc` removes the object at KEY, it keeps a copy at this prefix, followed by "KEY,RUN_ID".
inline const std::string kTrashPrefix = "gc/trash/";
// Followed by "KEY,TIME_MS".
inline const std::string kUsePrefix = "gc/uses/";

// Makes `gc` count the object's age from now. Call it before the put of an object that a client requests. Has the
// durability of Store::put_unconfirmed.
void record_content_use(Store& store, const std::string& key);

// Returns whether the object exists, is intact and satisfies `is_expected`.
bool has_content(Store& store, const std::string& key, const std::function<bool(ByteView)>& is_expected);

// Makes `bytes` durable at `key`. Replaces an existing object that is unreadable or has other content.
void put_content_object(Store& store, const std::string& key, ByteView bytes, uint32_t format_version = 1);

// The same for a result of encode_object.
void put_encoded_content(Store& store, const std::string& key, ByteView object);

// The same, but a power loss may remove a small object until the next durable put. Takes one round trip for it.
void put_content_without_barrier(Store& store, const std::string& key, ByteView bytes, uint32_t format_version = 1);

// The same, without a copy of large `bytes`, which it returns.
Bytes put_moved_content(Store& store, const std::string& key, Bytes bytes, uint32_t format_version);

// Copies the object, which the caller has just verified, with its format version to kRetainedPrefix. Does nothing if
// the store has lost it. Holds one copy of a large content at a time. Has the durability of
// put_content_without_barrier. Reads only the object's header if `verified_copy`, a recent result of
// verify_retained_copy for any key, has the same content.
void retain_content_object(Store& store, const std::string& key, const std::optional<VerifiedObject>& verified_copy);

// Puts that copy from the object's `bytes`, and may overlap the put of the object. Returns false, possibly without any
// request, unless the copy is intact after one round trip.
bool try_retain_small_content(Store& store, const std::string& key, ByteView bytes, uint32_t format_version = 1);

// Makes the object survive every removal that `gc` has decided so far, by a durable copy in its current generation
// (store/content_generations.h). Call it after storing a reference to the object. Takes one lookup unless `gc` has ever
// begun to remove the object. Throws kUnavailable if that copy is needed and the store has lost the object.
void protect_content_object(Store& store, const std::string& key);

// Returns nothing unless the retained copy is intact and durable. Never throws Error.
std::optional<VerifiedObject> verify_retained_copy(Store& store, const std::string& key, size_t chunk_size);

// All use the first readable one of: the object, its retained copy, a copy of a later generation, and one in the trash.
// If there is none, they throw the first error, if any. read_encoded_content keeps the header.
std::optional<Bytes> read_encoded_content(Store& store, const std::string& key);
std::optional<Bytes> read_content_object(Store& store, const std::string& key);
std::optional<VerifiedObject> verify_content_object(Store& store, const std::string& key, size_t chunk_size);
std::optional<uint64_t> get_content_object_size(Store& store, const std::string& key);

// Returns an entry with the object's own key for each of those copies outside the trash, in that order. `prefix` is
// that of a kind of object, such as "manifests/".
std::vector<StoreEntry> list_content_copies(Store& store, const std::string& prefix);

}  // namespace exactsplit
