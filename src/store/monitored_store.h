#pragma once

#include "store/store.h"

namespace exactsplit {

struct MonitoredPrefixes {
  std::vector<std::string> reads;  // Also for lookups and listings.
  std::vector<std::string> puts;
};

// Returns `store` with a check_failed_calls that covers the keys below `prefixes`.
std::unique_ptr<Store> monitor_store(std::unique_ptr<Store> store, MonitoredPrefixes prefixes);

}  // namespace exactsplit
