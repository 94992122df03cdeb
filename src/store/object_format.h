#pragma once

#include <functional>
#include <string>

#include "common/bytes.h"

namespace exactsplit {

// Returns whether `key` has the syntax that Store describes.
bool is_valid_key(std::string_view key);

// Throws kRefused unless is_valid_key(key).
void validate_key(const std::string& key);

// Throws kRefused unless a valid key can start with `prefix`.
void validate_key_prefix(const std::string& prefix);

inline constexpr std::string_view kObjectMagic = "exactsplit-object ";

// Returns the line "exactsplit-object VERSION CHECKSUM", followed by `payload`. CHECKSUM is the payload's XXH3 with the
// seed VERSION - 1, as 16 hexadecimal digits. Release 0.4 does not end a job that needs an object of version 2.
Bytes encode_object(ByteView payload, uint32_t format_version = 1);

// The same, without a second copy of a payload that decode_object has returned.
Bytes encode_object_in_place(Bytes payload, uint32_t format_version = 1);

// Returns the payload. Throws kRefused for a later version and kInternal for corruption, naming `key`.
Bytes decode_object(const std::string& key, Bytes object);

using PayloadChecksum = std::function<uint64_t(size_t payload_offset, uint64_t seed)>;

// The check of decode_object, for an object that begins with `prefix`. Returns the payload's offset.
size_t check_object(const std::string& key, ByteView prefix, const PayloadChecksum& compute_payload_checksum);

}  // namespace exactsplit
