#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/error.h"

namespace CLI {
class App;
}

namespace exactsplit {

enum class Presence { kOptional, kRequired };

// Declares one command's arguments. It wraps CLI11, whose header is slow to compile. A name without "--" is positional.
// Variables must outlive the parse: keep them in an object that the action owns.
class CommandLine {
 public:
  explicit CommandLine(CLI::App& app) : app_(&app) {}

  // `example` is a command line without the program name, or empty.
  CommandLine add_command(const std::string& name, const std::string& description, const std::string& example = "");

  // Value is std::string, std::filesystem::path, uint16_t, uint32_t or uint64_t. An empty value of a required option,
  // or of one whose default would be unsafe, is refused.
  template <typename Value>
  void add_option(const std::string& name, Value& value, const std::string& description,
                  Presence presence = Presence::kOptional);
  // An integer of at least 1. An initial value of 0 means that the option is absent.
  void add_count_option(const std::string& name, uint32_t& count, const std::string& description);
  // Accepts a number of bytes, or a unit: 512MiB, 1.5G (powers of 1,024).
  void add_size_option(const std::string& name, std::optional<uint64_t>& bytes, const std::string& description);
  // Accepts a positive number of seconds, or a unit: 500ms, 30s, 5m, 2h.
  void add_duration_option(const std::string& name, std::chrono::milliseconds& duration,
                           const std::string& description);
  // Takes one value, and may be given several times.
  void add_repeated_option(const std::string& name, std::vector<std::string>& values, const std::string& description);
  // Takes one or more positional values.
  void add_path_arguments(const std::string& name, std::vector<std::filesystem::path>& paths,
                          const std::string& description);
  void add_flag(const std::string& name, bool& value, const std::string& description);

  // Calls action(*options) if the user selects this command. The action reports failure by throwing.
  template <typename Options>
  void set_action(void (*action)(const Options&), std::shared_ptr<Options> options) {
    set_callback([action, options = std::move(options)] { action(*options); });
  }

 private:
  void set_callback(std::function<void()> callback);

  CLI::App* app_;
};

int get_exit_code(ErrorKind kind);

// Returns whether `add_commands` declares the top-level command `name`.
bool declares_command(void (*add_commands)(CommandLine), const std::string& name);

// Parses the arguments against the commands that `add_commands` declares, runs the selected action, prints any error
// and returns the exit code.
int run_command_line(int argument_count, const char* const* arguments, void (*add_commands)(CommandLine));

// Prints `exception` to standard error, and returns its exit code.
int report_error(const std::exception& exception);

}  // namespace exactsplit
