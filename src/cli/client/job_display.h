#pragma once

#include <chrono>
#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

// Text for the job statuses of the HTTP API.
namespace exactsplit {

// Returns the status's `progress`, or an empty object.
nlohmann::json get_progress(const nlohmann::json& status);

// Returns text such as "40 s" or "12 min", or "" without an estimate.
std::string format_time_left(const nlohmann::json& status);

// Returns text such as "running, level 3, 55%, 16 workers, about 40 s left", followed by what the job waits for.
std::string describe_job_state(const nlohmann::json& status);

// Returns text such as "2027-01-08T04:01:24Z".
std::string format_unix_time(int64_t unix_time_ms);

// Prints a status to standard output, as JSON or with one line for each field.
void print_job_status(const nlohmann::json& status, bool prints_json);

// A line on standard error with a job's progress, rate and remaining time. It is shown only on a terminal, and erased
// by the destructor.
class ProgressLine {
 public:
  ~ProgressLine();

  void show_status(const nlohmann::json& status);
  // Returns whether the line is shown.
  bool show_text(const std::string& text);

 private:
  std::string format_rate(double fraction, uint64_t row_count);

  bool is_visible_ = false;
  std::optional<double> first_fraction_;
  std::chrono::steady_clock::time_point first_time_;
};

}  // namespace exactsplit
