#include "cli/command_line.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <csignal>
#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>
#include <span>

#include "cli/files.h"
#include "common/error.h"
#include "common/release.h"

namespace exactsplit {
namespace {

using Units = std::map<std::string, double>;

// Returns the number in `text` times the factor of its unit, rounded up.
uint64_t parse_quantity(const std::string& name, const std::string& text, const Units& units, double minimum) {
  constexpr double kMaxQuantity = 1e18;
  double number = 0;
  const auto [unit_begin, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  std::string unit_name(unit_begin);
  for (char& character : unit_name) character = std::tolower(character, std::locale::classic());
  const double quantity = units.contains(unit_name) ? std::ceil(number * units.at(unit_name)) : NAN;
  if (error != std::errc() || !(quantity >= minimum && quantity <= kMaxQuantity)) {
    throw_refused("invalid {} {:?}: expected a {} number with an optional unit ({})", name, text,
                  minimum > 0 ? "positive" : "non-negative",
                  fmt::join(units | std::views::keys | std::views::drop(1), ", "));
  }
  return static_cast<uint64_t>(quantity);
}

Units create_size_units() {
  Units units = {{"", 1}, {"b", 1}};
  double factor = 1;
  for (const std::string prefix : {"k", "m", "g", "t"}) {
    factor *= 1024;
    for (const char* suffix : {"", "b", "ib"}) units[prefix + suffix] = factor;
  }
  return units;
}

// CLI11 would take the argument after "--name=" for the value.
void refuse_empty_values(std::span<const char* const> arguments) {
  for (const std::string_view argument : arguments) {
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1)
      throw_refused("{}: the value is empty", argument.substr(0, argument.size() - 1));
  }
}

// A file name may have any bytes, so an argument is at fault only once it is written as JSON, as for a request.
int report_json_error(const nlohmann::json::type_error& error, std::span<const char* const> arguments) {
  constexpr int kInvalidUtf8Id = 316;
  if (error.id != kInvalidUtf8Id) return report_error(error);
  const auto is_invalid = [](const char* argument) {
    using Handler = nlohmann::json::error_handler_t;
    const nlohmann::json text = argument;
    return text.dump(-1, ' ', false, Handler::ignore) != text.dump(-1, ' ', false, Handler::replace);
  };
  std::vector<std::string_view> invalid_arguments;
  std::ranges::copy_if(arguments.subspan(1), std::back_inserter(invalid_arguments), is_invalid);
  const std::string subject = invalid_arguments.empty()
                                  ? "path, such as that of the working directory"
                                  : fmt::format("argument {:?}", fmt::join(invalid_arguments, " or "));
  return report_error(Error(ErrorKind::kRefused, fmt::format("invalid {}: the value is not UTF-8", subject)));
}

std::string check_non_empty(const std::string& text) { return text.empty() ? "the value is empty" : ""; }

// Otherwise the next file or socket would get the number of a closed descriptor, and receive its output.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(descriptor, F_GETFD) >= 0) continue;
    // Writes to the standard output must still fail, also through /dev/stdout.
    const char* path = descriptor == STDOUT_FILENO ? "/dev/full" : "/dev/null";
    if (::open(path, descriptor == STDERR_FILENO ? O_WRONLY : O_RDONLY) != descriptor)
      throw_internal("descriptor {} is closed, and {} cannot replace it", descriptor, path);
  }
}

// The kernel discards the signals of a container's first process, unless it has a handler or blocks them.
void install_init_signal_handlers() {
  if (::getpid() != 1) return;
  for (const int signal_number : {SIGTERM, SIGINT})
    std::ignore = std::signal(signal_number, [](int number) { ::_exit(128 + number); });
}

}  // namespace

CommandLine CommandLine::add_command(const std::string& name, const std::string& description,
                                     const std::string& example) {
  CLI::App* command = app_->require_subcommand(1)->add_subcommand(name, description);
  command->footer(example.empty() ? "" : "Example:\n  exactsplit " + example);
  return CommandLine(*command);
}

template <typename Value>
void CommandLine::add_option(const std::string& name, Value& value, const std::string& description, Presence presence) {
  CLI::Option* option = app_->add_option(name, value, description)->required(presence == Presence::kRequired);
  // An unset shell variable must not select the default cluster or store, or turn a check off.
  constexpr std::array kNonEmptyNames = {"--cluster", "--store", "--max-psi", "--request-id", "--id"};
  if (presence == Presence::kRequired || std::ranges::count(kNonEmptyNames, name) != 0) option->check(check_non_empty);
  if constexpr (std::is_same_v<Value, std::filesystem::path>) option->type_name("PATH");
  if (value != Value()) option->capture_default_str();
}

template void CommandLine::add_option(const std::string&, std::string&, const std::string&, Presence);
template void CommandLine::add_option(const std::string&, std::filesystem::path&, const std::string&, Presence);
template void CommandLine::add_option(const std::string&, uint16_t&, const std::string&, Presence);
template void CommandLine::add_option(const std::string&, uint32_t&, const std::string&, Presence);
template void CommandLine::add_option(const std::string&, uint64_t&, const std::string&, Presence);

void CommandLine::add_count_option(const std::string& name, uint32_t& count, const std::string& description) {
  CLI::Option* option = app_->add_option(name, count, description)->check(CLI::Range(1, INT32_MAX).description(""));
  if (count != 0) option->capture_default_str();
}

void CommandLine::add_size_option(const std::string& name, std::optional<uint64_t>& bytes,
                                  const std::string& description) {
  const auto parse_size = [name, &bytes](const std::string& text) {
    bytes = parse_quantity(name, text, create_size_units(), 0);
  };
  app_->add_option_function<std::string>(name, parse_size, description)->type_name("SIZE");
}

void CommandLine::add_duration_option(const std::string& name, std::chrono::milliseconds& duration,
                                      const std::string& description) {
  const auto parse_duration = [name, &duration](const std::string& text) {
    if (text.ends_with('M'))
      throw_refused("invalid {} {:?}: the unit M may mean months or minutes; use d for days or m for minutes", name,
                    text);
    // Longer durations would overflow a time point.
    constexpr std::chrono::milliseconds kMaxDuration = std::chrono::years(100);
    const Units units = {{"", 1e3}, {"ms", 1}, {"s", 1e3}, {"m", 60e3}, {"h", 3600e3}, {"d", 86400e3}};
    duration = std::min(std::chrono::milliseconds(parse_quantity(name, text, units, 1)), kMaxDuration);
  };
  CLI::Option* option =
      app_->add_option_function<std::string>(name, parse_duration, description)->type_name("DURATION");
  if (duration.count() != 0) option->default_str(fmt::format("{}s", std::chrono::duration<double>(duration).count()));
}

void CommandLine::add_repeated_option(const std::string& name, std::vector<std::string>& values,
                                      const std::string& description) {
  app_->add_option(name, values, description)->allow_extra_args(false);
}

void CommandLine::add_path_arguments(const std::string& name, std::vector<std::filesystem::path>& paths,
                                     const std::string& description) {
  app_->add_option(name, paths, description)->required()->type_name("PATH")->check(check_non_empty);
}

void CommandLine::add_flag(const std::string& name, bool& value, const std::string& description) {
  app_->add_flag(name, value, description);
}

void CommandLine::set_callback(std::function<void()> callback) { app_->callback(std::move(callback)); }

int get_exit_code(ErrorKind kind) {
  switch (kind) {
    case ErrorKind::kRefused:
      return 2;
    case ErrorKind::kUnavailable:
      return 3;
    case ErrorKind::kMismatch:
      return 4;
    default:
      return 1;
  }
}

bool declares_command(void (*add_commands)(CommandLine), const std::string& name) {
  CLI::App app;
  add_commands(CommandLine(app));
  return app.get_subcommand_no_throw(name) != nullptr;
}

int run_command_line(int argument_count, const char* const* arguments, void (*add_commands)(CommandLine)) {
  CLI::App app("Exact, reproducible uplift trees and score cutoffs on a cluster.", "exactsplit");
  try {
    install_init_signal_handlers();
    reserve_standard_descriptors();
    app.get_formatter()->enable_footer_formatting(false);
    app.set_version_flag("--version", fmt::format("exactsplit {}", get_release()));
    app.footer(
        "Example:\n  exactsplit generate --rows 1000000 --features 50 --output loans\n"
        "  exactsplit run loans/job.json --output policy.json");
    add_commands(CommandLine(app));
    refuse_empty_values({arguments, arguments + argument_count});
    app.parse(argument_count, arguments);
    return 0;
  } catch (const CLI::ParseError& error) {
    // A misspelled command or option would otherwise be reported as a missing one.
    if (error.get_name() == "RequiredError" && !app.remaining(true).empty())
      std::cerr << fmt::format("Unknown argument {:?}\n", app.remaining(true).front());
    return app.exit(error) == 0 ? 0 : get_exit_code(ErrorKind::kRefused);
  } catch (const nlohmann::json::type_error& error) {
    return report_json_error(error, {arguments, arguments + argument_count});
  } catch (const std::exception& exception) {
    return report_error(exception);
  }
}

int report_error(const std::exception& exception) {
  std::cerr << fmt::format("error: {}\n", escape_control_characters(exception.what(), /*kept_characters=*/"\n"));
  const auto* error = dynamic_cast<const Error*>(&exception);
  return get_exit_code(error != nullptr ? error->get_kind() : ErrorKind::kInternal);
}

}  // namespace exactsplit
