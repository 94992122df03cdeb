#pragma once

#include "common/error.h"
#include "store/store.h"

namespace exactsplit {

// Returns read(), which is called once more if it finds a corrupt object, because only the transfer may have been.
auto repeat_read_if_corrupt(const auto& read) {
  try {
    return read();
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kInternal && error.get_cause() != ErrorCause::kNewerFormat) throw;
  }
  return read();
}

// Returns read(). If that is unavailable twice while the store can be read, as for an object on a bad sector, throws
// kInternal, as for a corrupt object. For callers that can skip the object.
auto read_unless_defective(Store& store, const auto& read) {
  constexpr int kAttemptCount = 2;
  for (int attempt = 1;; ++attempt) {
    try {
      return read();
    } catch (const BarrierError&) {
      throw;
    } catch (const Error& error) {
      if (error.get_kind() != ErrorKind::kUnavailable || error.get_cause() == ErrorCause::kAccessDenied) throw;
      store.check_readable();
      if (attempt == kAttemptCount) throw_internal("{}", error.what());
    }
  }
}

}  // namespace exactsplit
