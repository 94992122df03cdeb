#include "cli/options/credentials_option.h"

#include <cstdlib>

#include "cli/files.h"

namespace exactsplit {

CredentialsOption::CredentialsOption(std::filesystem::path path) : path_(std::move(path)) {
  const char* environment_path = std::getenv("EXACTSPLIT_CREDENTIALS");
  if (path_.empty() && environment_path != nullptr) path_ = environment_path;
}

void CredentialsOption::add_option(CommandLine command) {
  command.add_option("--credentials", path_,
                     "Credentials file. Default: $EXACTSPLIT_CREDENTIALS, else ~/.local/state/exactsplit/credentials");
}

std::filesystem::path CredentialsOption::get_path() const {
  return is_default() ? get_home_directory() / "credentials" : std::filesystem::absolute(path_);
}

CredentialsOption CredentialsOption::select_worker_file() const {
  std::error_code error;
  if (is_default() || !std::filesystem::exists(path_, error) || !load_credentials(path_).is_token_file()) return *this;
  return CredentialsOption(get_home_directory() / "credentials");
}

Credentials CredentialsOption::load_or_create_file() const {
  const std::filesystem::path path = get_path();
  create_private_directory(path.parent_path());
  // First, so that no concurrent command takes the new file for a copy.
  if (std::error_code error; !std::filesystem::exists(path, error))
    std::filesystem::create_directory(get_history_directory(), error);
  return load_or_create_credentials(path);
}

}  // namespace exactsplit
