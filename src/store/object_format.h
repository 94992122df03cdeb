#pragma once

#include <string>

#include "common/bytes.h"

namespace exactsplit {

// Returns whether `key` has the syntax that Store describes.
bool is_valid_key(std::string_view key);

// Throws kRefused unless is_valid_key(key).
void validate_key(const std::string& key);

// Throws kRefused unless a valid key can start with `prefix`.
void validate_key_prefix(const std::string& prefix);

// Returns the line "exactsplit-object VERSION CHECKSUM", followed by `payload`. CHECKSUM is the payload's XXH3 with the
// seed VERSION - 1, as 16 hexadecimal digits.
Bytes encode_object(ByteView payload, uint32_t format_version = 1);

// Returns the payload. Throws kRefused for a later version and kInternal for corruption, naming `key`.
Bytes decode_object(const std::string& key, Bytes object);

}  // namespace exactsplit
