#pragma once

#include <arrow/util/type_fwd.h>

#include <memory>
#include <string>

#include "common/error.h"
#include "input/csv/decoded_content.h"

namespace exactsplit {

// Decompresses a file and converts it from `encoding`, unless that is empty, into an unlinked temporary file. May stop
// after `prefix_size` bytes. Throws kRefused for invalid content, or more than kMaxDecodedContentBytes or a strict disk
// limit, and kUnavailable if the temporary file cannot be written. A read that finds it corrupt, evicted or without
// room decodes the original file again.
std::shared_ptr<const DecodedContent> decode_to_temporary_file(const FileReader& reader,
                                                               arrow::Compression::type compression,
                                                               const std::string& encoding, uint64_t prefix_size);

// Returns whether `error` is a refusal that names the disk limit, which may be higher on another worker.
bool is_disk_limit_refusal(const Error& error);

}  // namespace exactsplit
