#include "cli/client/job_display.h"

#include <fmt/chrono.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "cli/files.h"

namespace exactsplit {
namespace {

constexpr const char* kEraseLine = "\r\033[K";

void print_field(std::string_view name, const nlohmann::json& value) {
  print_line(fmt::format("{:<19} {}", name,
                         escape_control_characters(value.is_string() ? value.get<std::string>() : value.dump())));
}

size_t get_terminal_width() {
  winsize size{};
  return ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 80;
}

}  // namespace

nlohmann::json get_progress(const nlohmann::json& status) {
  const auto progress = status.find("progress");
  return progress != status.end() && progress->is_object() ? *progress : nlohmann::json::object();
}

std::string format_time_left(const nlohmann::json& status) {
  const double seconds = std::ceil(get_progress(status).value("seconds_left", 0.0));
  if (seconds <= 0) return "";
  if (seconds < 120) return fmt::format("{:.0f} s", seconds);
  return seconds < 7200 ? fmt::format("{:.0f} min", seconds / 60) : fmt::format("{:.0f} h", seconds / 3600);
}

std::string describe_job_state(const nlohmann::json& status) {
  const nlohmann::json progress = get_progress(status);
  std::string text = status.at("state");
  if (const int position = progress.value("queue_position", 0); position > 0) {
    text += fmt::format(", position {}", position);
  } else if (const std::string phase = progress.value("phase", ""); !phase.empty()) {
    text += fmt::format(", {}, {:.0f}%", phase, 100 * progress.value("fraction", 0.0));
  }
  if (const int count = progress.value("worker_count", 0); count > 1) text += fmt::format(", {} workers", count);
  if (const std::string time = format_time_left(status); !time.empty()) text += fmt::format(", about {} left", time);
  if (const std::string detail = progress.value("detail", ""); !detail.empty()) text += ": " + detail;
  return text;
}

std::string format_unix_time(int64_t unix_time_ms) {
  return fmt::format("{:%FT%TZ}", std::chrono::sys_seconds(std::chrono::seconds(unix_time_ms / 1000)));
}

void print_job_status(const nlohmann::json& status, bool prints_json) {
  if (prints_json) return print_json(status);
  print_field("id", status.at("id"));
  print_field("state", describe_job_state(status));
  if (!status.value("submitter", "").empty()) print_field("submitter", status.at("submitter"));
  for (const char* key : {"kind", "priority", "request_id", "error", "store_error", "result_digest"}) {
    if (status.contains(key)) print_field(key, status.at(key));
  }
  for (const std::string name : {"submission_time", "completion_time"}) {
    if (status.contains(name + "_ms")) print_field(name, format_unix_time(status.at(name + "_ms")));
  }
  const nlohmann::json details = status.value("details", nlohmann::json::object());
  for (const auto& [key, value] : details.items()) print_field(key, value);
}

ProgressLine::~ProgressLine() {
  if (is_visible_) std::fputs(kEraseLine, stderr);
}

void ProgressLine::show_status(const nlohmann::json& status) {
  std::string text = describe_job_state(status);
  if (status.at("state") == "running") {
    const nlohmann::json progress = get_progress(status);
    text += format_rate(progress.value("fraction", 0.0), progress.value("row_count", uint64_t{0}));
  }
  show_text(text);
}

bool ProgressLine::show_text(const std::string& text) {
  is_visible_ = isatty(STDERR_FILENO) != 0;
  if (is_visible_)
    fmt::print(stderr, "{}{:.{}}", kEraseLine, escape_control_characters(text.substr(0, text.find('\n'))),
               get_terminal_width() - 1);
  return is_visible_;
}

std::string ProgressLine::format_rate(double fraction, uint64_t row_count) {
  const auto now = std::chrono::steady_clock::now();
  if (!first_fraction_) {
    first_fraction_ = fraction;
    first_time_ = now;
  }
  if (fraction <= *first_fraction_) return "";
  const double fraction_per_second =
      (fraction - *first_fraction_) / std::chrono::duration<double>(now - first_time_).count();
  return fmt::format(", {:.3g}M rows/s", fraction_per_second * static_cast<double>(row_count) / 1e6);
}

}  // namespace exactsplit
