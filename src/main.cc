#include "cli/commands.h"

int main(int argument_count, char** arguments) {
  return exactsplit::run_command_line(argument_count, arguments, exactsplit::add_all_commands);
}
