#pragma once

#include <filesystem>
#include <string>

#include "cli/command_line.h"
#include "net/credentials.h"

namespace exactsplit {

// Selects the credentials file: --credentials, else $EXACTSPLIT_CREDENTIALS, else "credentials" in the home directory.
class CredentialsOption {
 public:
  // Reads the environment variable if `path` is empty.
  explicit CredentialsOption(std::filesystem::path path = {});

  void add_option(CommandLine command);

  [[nodiscard]] bool is_default() const { return path_.empty(); }
  // Returns an absolute path.
  [[nodiscard]] std::filesystem::path get_path() const;

  // Creates the file if it is absent, and allows its workers to use the store.
  Credentials initialize_cluster(const std::string& store_uri) const;

 private:
  std::filesystem::path path_;
};

}  // namespace exactsplit
