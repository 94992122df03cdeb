#pragma once

#include "store/object_reader.h"
#include "worker/api/routes.h"

namespace exactsplit {

class RequestMemory;

// Returns the size of the chunks in which requests read stored objects.
size_t get_stream_chunk_size(const ApiContext& context);

// Adds the buffers of one such stream to `memory`.
void reserve_stream_memory(const ApiContext& context, RequestMemory& memory);

// Returns a response that streams the payload of `object` from `offset` on, and holds `memory` until it is sent.
HttpResponse stream_object(ApiContext& context, const VerifiedObject& object, uint64_t offset,
                           std::shared_ptr<RequestMemory> memory);

}  // namespace exactsplit
