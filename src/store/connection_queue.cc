#include "store/connection_queue.h"

namespace exactsplit {
namespace {

thread_local int priority_scope_count = 0;

}  // namespace

void ConnectionQueue::acquire_connection() {
  std::unique_lock lock(mutex_);
  if (free_count_ > 0) {
    --free_count_;
    return;
  }
  Waiter waiter;
  waiters_.insert(priority_scope_count > 0 ? waiters_.begin() : waiters_.end(), &waiter);
  waiter.condition.wait(lock, [&] { return waiter.has_connection; });
}

void ConnectionQueue::release_connection() {
  const std::scoped_lock lock(mutex_);
  if (waiters_.empty()) {
    ++free_count_;
    return;
  }
  waiters_.front()->has_connection = true;
  waiters_.front()->condition.notify_one();  // Under mutex_, because the waiter's thread destroys the condition.
  waiters_.pop_front();
}

ConnectionPriorityScope::ConnectionPriorityScope() { ++priority_scope_count; }

ConnectionPriorityScope::~ConnectionPriorityScope() { --priority_scope_count; }

bool ConnectionPriorityScope::is_active() { return priority_scope_count > 0; }

}  // namespace exactsplit
