// bin/exactsplit: runs the client commands without loading Arrow and the AWS SDK, and replaces itself with the complete
// program for all others (journal/process-start.md).

#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "cli/commands/commands.h"
#include "cli/local/worker_process.h"
#include "common/error.h"
#include "common/processor.h"

std::filesystem::path exactsplit::get_complete_program_path() {
  check_processor_features(read_processor_features());
  return std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path() / "libexec/exactsplit";
}

int main(int argument_count, char** arguments) {
  using namespace exactsplit;
  if (argument_count > 1 && declares_command(add_client_commands, arguments[1])) {
    return run_command_line(argument_count, arguments, add_client_commands);
  }
  try {
    const std::filesystem::path path = get_complete_program_path();
    execv(path.c_str(), arguments);
    throw_internal("cannot execute {}: {}; link to bin/exactsplit instead of copying it", path.string(),
                   std::strerror(errno));
  } catch (const std::exception& exception) {
    return report_error(exception);
  }
}
