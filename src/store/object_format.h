#pragma once

#include <string>

#include "common/bytes.h"

namespace exactsplit {

// Throws kRefused unless `key` has the syntax that Store describes.
void validate_key(const std::string& key);

// Throws kRefused unless a valid key can start with `prefix`.
void validate_key_prefix(const std::string& prefix);

// Returns the line "exactsplit-object VERSION CHECKSUM", followed by `payload`. CHECKSUM is the payload's XXH3 as 16
// hexadecimal digits.
Bytes encode_object(ByteView payload);

// Returns the payload. Throws kRefused for an unknown version and kInternal for corruption, naming `key`.
Bytes decode_object(const std::string& key, Bytes object);

}  // namespace exactsplit
