#pragma once

#include <string>

#include "cli/credentials_option.h"

namespace exactsplit {

// Creates the credentials file if it is absent, and allows its workers to use the store.
void register_credentials(const CredentialsOption& credentials, const std::string& store_uri);

}  // namespace exactsplit
