#pragma once

#include <string>

#include "cli/options/credentials_option.h"

namespace exactsplit {

// Creates the credentials file if it is absent, and allows its workers to use the store. Unless `may_replace_store`,
// throws kRefused if the credentials were registered in this directory before and its volume appears to be unmounted.
void register_credentials(const CredentialsOption& credentials, const std::string& store_uri,
                          bool may_replace_store = false);

}  // namespace exactsplit
