#include "worker/inventory/inventory_activity.h"

#include "store/s3_client.h"

namespace exactsplit {

InventoryActivity::InventoryActivity(TaskRunner& task_runner, std::shared_ptr<const S3Client> s3_client)
    : task_runner_(task_runner), s3_client_(std::move(s3_client)), initial_request_count_(get_request_count()) {}

void InventoryActivity::run_parallel(size_t count, const std::function<void(size_t)>& function) {
  task_runner_.run_parallel(count, [&](size_t index) {
    function(index);
    ++completed_task_count_;
  });
}

uint64_t InventoryActivity::get_request_count() const { return s3_client_ ? s3_client_->get_success_count() : 0; }

uint64_t InventoryActivity::get_activity_count() const {
  constexpr uint64_t kTaskWeight = 1 << 16;
  return kTaskWeight * completed_task_count_ + get_request_count() - initial_request_count_;
}

}  // namespace exactsplit
