#include "worker/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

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

}  // namespace

void configure_logging(const std::string& level_name, const std::string& worker_address) {
  const auto level = spdlog::level::from_str(level_name);
  if (level == spdlog::level::off && level_name != "off") {
    throw_refused("cannot set --log-level={}: expected debug, info, warning, error or off", level_name);
  }
  get_log_state().logger.set_level(level);
  get_log_state().worker_address = worker_address;
}

void write_log_record(LogLevel level, std::string_view job_id, fmt::string_view format, fmt::format_args arguments) {
  static constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                      spdlog::level::err};
  LogState& state = get_log_state();
  const auto spdlog_level = kLevels[static_cast<size_t>(level)];
  if (!state.logger.should_log(spdlog_level)) return;
  nlohmann::ordered_json fields{{"worker", state.worker_address}};
  if (!job_id.empty()) fields["job_id"] = job_id;
  fields["message"] = fmt::vformat(format, arguments);
  const std::string object = fields.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  // The pattern supplies the braces.
  state.logger.log(spdlog_level, std::string_view(object).substr(1, object.size() - 2));
}

}  // namespace exactsplit
