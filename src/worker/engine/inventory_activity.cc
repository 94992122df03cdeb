#include "worker/engine/inventory_activity.h"

namespace exactsplit {

void InventoryActivity::run_parallel(size_t count, const std::function<void(size_t)>& function) {
  task_runner_.run_parallel(count, [&](size_t index) {
    function(index);
    ++completed_task_count_;
  });
}

uint64_t InventoryActivity::get_activity_count() const {
  constexpr uint64_t kTaskWeight = 1 << 16;
  return 1 + kTaskWeight * completed_task_count_ + operation_count_;
}

}  // namespace exactsplit
