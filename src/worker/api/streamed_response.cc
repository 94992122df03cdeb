#include "worker/api/streamed_response.h"

#include <algorithm>

#include "worker/api/request_memory.h"

namespace exactsplit {

size_t get_stream_chunk_size(const ApiContext& context) {
  constexpr uint64_t kMemoryDivisor = 2048;
  return std::clamp<uint64_t>(context.options.memory_limit / kMemoryDivisor, uint64_t{64} << 10, uint64_t{1} << 20);
}

void reserve_stream_memory(const ApiContext& context, RequestMemory& memory) {
  constexpr uint64_t kChunkCopyCount = 4;  // In the reader, as a result, with its framing, and the previous chunk.
  memory.add_bytes(kChunkCopyCount * get_stream_chunk_size(context));
}

HttpResponse stream_object(ApiContext& context, const VerifiedObject& object, uint64_t offset,
                           std::shared_ptr<RequestMemory> memory) {
  const auto reader = std::make_shared<ObjectReader>(context.services.store, object, get_stream_chunk_size(context));
  reader->skip_bytes(offset);
  return {.read_chunk = [reader] { return std::optional<Bytes>(reader->read_chunk()); },
          .reservation = std::move(memory)};
}

}  // namespace exactsplit
