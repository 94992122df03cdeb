#pragma once

#include <filesystem>

#include "cli/command_line.h"
#include "net/tls/credentials.h"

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
  // Returns the directory beside the file that records its stores. A copy of the file alone lacks it.
  [[nodiscard]] std::filesystem::path get_history_directory() const { return get_path().string() + ".stores"; }

  // Returns the file in the home directory if this one is a token file, which only serves for --cluster.
  [[nodiscard]] CredentialsOption select_worker_file() const;

  [[nodiscard]] Credentials load_or_create_file() const;

 private:
  std::filesystem::path path_;
};

}  // namespace exactsplit
