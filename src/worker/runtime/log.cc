#include "worker/runtime/log.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/sinks/callback_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <nlohmann/json.hpp>
#include <optional>

#include "common/error.h"
#include "common/mount.h"
#include "worker/runtime/log_queue.h"

namespace exactsplit {
namespace {

class QueueSink : public spdlog::sinks::base_sink<std::mutex> {
 public:
  explicit QueueSink(LogQueue& queue) : queue_(queue) {}

 protected:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t record;
    formatter_->format(message, record);
    queue_.push_record({record.data(), record.size()});
  }

  void flush_() override {}

 private:
  LogQueue& queue_;
};

struct LogState {
  LogState() {
    set_sink(std::make_shared<spdlog::sinks::stderr_sink_mt>());
    logger.set_level(spdlog::level::warn);
  }

  void set_sink(spdlog::sink_ptr sink) {
    logger.sinks() = {std::move(sink)};
    logger.set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l",%v})", spdlog::pattern_time_type::utc);
  }

  spdlog::logger logger{"exactsplit"};
  std::string worker_address;
  std::optional<LogQueue> queue;  // Destroyed first, because its thread logs.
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

// A local file has neither a reader nor a server that could stall, and a direct write keeps the last records before a
// crash.
void start_queue_unless_local_file(LogState& state) {
  struct stat status{};
  if (state.queue || fstat(STDERR_FILENO, &status) != 0) return;
  if (S_ISREG(status.st_mode) && !is_network_file_system("/proc/self/fd/2")) return;
  LogQueue& queue = state.queue.emplace([](uint64_t record_count) {
    log_error({}, "dropped log records while standard error was blocked: record_count={}", record_count);
  });
  state.set_sink(std::make_shared<QueueSink>(queue));
}

spdlog::level::level_enum parse_log_level(const std::string& level_name) {
  const auto level = spdlog::level::from_str(level_name);
  if (level == spdlog::level::off && level_name != "off") {
    throw_refused("cannot set --log-level={}: expected debug, info, warning, error or off", level_name);
  }
  return level;
}

}  // namespace

void check_log_level(const std::string& level_name) { parse_log_level(level_name); }

void configure_logging(const std::string& level_name, const std::string& worker_address) {
  const auto level = parse_log_level(level_name);
  get_log_state().logger.set_level(level);
  get_log_state().worker_address = worker_address;
  start_queue_unless_local_file(get_log_state());
  redirect_default_logger(level);
}

void flush_log() {
  if (std::optional<LogQueue>& queue = get_log_state().queue) queue->flush_records();
}

void write_log_record(LogLevel level, std::string_view job_id, fmt::string_view format, fmt::format_args arguments) {
  static constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                      spdlog::level::err};
  const auto spdlog_level = kLevels[static_cast<size_t>(level)];
  if (!get_log_state().logger.should_log(spdlog_level)) return;
  write_message(spdlog_level, job_id, fmt::vformat(format, arguments));
}

}  // namespace exactsplit
