#pragma once

#include <string>

#include "cli/options/credentials_option.h"

namespace exactsplit {

// When a command may start an empty store.
enum class StoreCreation {
  kAlways,
  kUnlessUnmounted,  // Not where the store's volume appears to be unmounted.
  kNever,            // Nor may new credentials strand the unfinished jobs of earlier ones.
};

// Creates the credentials file if it is absent, and allows its workers to use the store. Throws kRefused if that would
// start a store that `creation` does not allow. Returns the cluster id.
std::string register_credentials(const CredentialsOption& credentials, const std::string& store_uri,
                                 StoreCreation creation = StoreCreation::kUnlessUnmounted);

}  // namespace exactsplit
