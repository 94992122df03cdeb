// libexec/exactsplit: the complete program.

#include "cli/commands/commands.h"
#include "cli/local/worker_process.h"

std::filesystem::path exactsplit::get_complete_program_path() {
  return std::filesystem::read_symlink("/proc/self/exe");
}

int main(int argument_count, char** arguments) {
  return exactsplit::run_command_line(argument_count, arguments, exactsplit::add_all_commands);
}
