#include "worker/process/log.h"

#include <spdlog/sinks/callback_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <array>
#include <nlohmann/json.hpp>

#include "common/error.h"

namespace exactsplit {
namespace {

struct LogState {
  LogState() {
    logger.set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l",%v})", spdlog::pattern_time_type::utc);
    logger.set_level(spdlog::level::warn);
  }

  spdlog::logger logger{"exactsplit", std::make_shared<spdlog::sinks::stderr_sink_mt>()};
  std::string worker_address;
};

LogState& get_log_state() {
  static LogState state;
  return state;
}

void write_message(spdlog::level::level_enum level, std::string_view job_id, std::string_view message) {
  LogState& state = get_log_state();
  nlohmann::ordered_json fields{{"worker", state.worker_address}};
  if (!job_id.empty()) fields["job_id"] = job_id;
  fields["message"] = message;
  const std::string object = fields.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  // The pattern supplies the braces.
  state.logger.log(level, std::string_view(object).substr(1, object.size() - 2));
}

// The lower components log through spdlog's default logger, which would write plain text to standard output.
void redirect_default_logger(spdlog::level::level_enum level) {
  const auto sink = std::make_shared<spdlog::sinks::callback_sink_mt>([](const spdlog::details::log_msg& message) {
    write_message(message.level, {}, {message.payload.data(), message.payload.size()});
  });
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("default", sink));
  spdlog::set_level(level);
}

}  // namespace

void configure_logging(const std::string& level_name, const std::string& worker_address) {
  const auto level = spdlog::level::from_str(level_name);
  if (level == spdlog::level::off && level_name != "off") {
    throw_refused("cannot set --log-level={}: expected debug, info, warning, error or off", level_name);
  }
  get_log_state().logger.set_level(level);
  get_log_state().worker_address = worker_address;
  redirect_default_logger(level);
}

void write_log_record(LogLevel level, std::string_view job_id, fmt::string_view format, fmt::format_args arguments) {
  static constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                      spdlog::level::err};
  const auto spdlog_level = kLevels[static_cast<size_t>(level)];
  if (!get_log_state().logger.should_log(spdlog_level)) return;
  write_message(spdlog_level, job_id, fmt::vformat(format, arguments));
}

}  // namespace exactsplit
