#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "common/bytes.h"

// The summary of an apply job is the content of _SUCCESS. Whoever can write to the output can write that file too, so
// only its signature shows that a worker computed it.
namespace exactsplit {

class Store;

struct OutputSummary {
  std::string inventory_digest;
  uint64_t part_count = 0;
};

// Returns nothing unless `summary` is JSON of bounded depth with the members and types that every release writes.
std::optional<OutputSummary> parse_output_summary(ByteView summary);

// Stores a random secret for the job, unless it has one. Call it before storing the record, so that a backup with the
// record has the secret. Durable like Store::put_unconfirmed.
void put_output_secret(Store& store, const std::string& job_id, uint64_t record_checksum);

// Returns the content of _SIGNATURE, or nothing if the job has no intact secret, like those of release 0.6.0 and
// earlier. Throws as the store does.
std::optional<Bytes> sign_output_summary(Store& store, const std::string& job_id, uint64_t record_checksum,
                                         ByteView summary);

}  // namespace exactsplit
