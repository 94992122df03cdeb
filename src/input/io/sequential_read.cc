#include "input/io/sequential_read.h"

#include <array>
#include <future>
#include <vector>

#include "common/io_thread_pool.h"

namespace exactsplit {
namespace {

constexpr size_t kFirstCallSlotCount = 12;

// The alignment lets direct I/O fill the bytes without a copy.
struct alignas(4096) Slot {
  std::array<char, kSequentialPartBytes> bytes;
  std::future<ByteView> content;
};

ByteView read_part(const FileReader& reader, uint64_t part_index, Slot& slot) {
  const size_t size = std::min(kSequentialPartBytes, reader.get_size() - part_index * kSequentialPartBytes);
  reader.read_into(part_index * kSequentialPartBytes, {slot.bytes.data(), size});
  return {slot.bytes.data(), size};
}

}  // namespace

void read_sequentially(const FileReader& reader, const std::function<void(ByteView)>& consume) {
  const uint64_t part_count = (reader.get_size() + kSequentialPartBytes - 1) / kSequentialPartBytes;
  if (part_count <= 1 || reader.is_in_memory()) {
    const auto slot = std::make_unique_for_overwrite<Slot>();
    for (uint64_t index = 0; index < part_count; ++index) consume(read_part(reader, index, *slot));
    return;
  }
  static std::atomic<size_t> call_count = 0;
  const size_t call_number = ++call_count;
  const std::shared_ptr<void> call_guard(nullptr, [](void*) { --call_count; });
  const size_t slot_count = std::max<size_t>(2, kFirstCallSlotCount / call_number);
  std::vector<Slot> slots(slot_count);
  IoThreadPool threads(slot_count);
  const auto start_read = [&](uint64_t index) {
    if (index >= part_count) return;
    Slot& slot = slots[index % slot_count];
    const auto task = std::make_shared<std::packaged_task<ByteView()>>(
        [&reader, &slot, index] { return read_part(reader, index, slot); });
    slot.content = task->get_future();
    if (!threads.try_submit_task([task] { (*task)(); })) (*task)();
  };
  for (uint64_t index = 0; index < slot_count; ++index) start_read(index);
  for (uint64_t index = 0; index < part_count; ++index) {
    consume(slots[index % slot_count].content.get());
    start_read(index + slot_count);
  }
}

}  // namespace exactsplit
