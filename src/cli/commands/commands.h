#pragma once

#include "cli/command_line.h"

// Each function declares one top-level command, and is defined in NAME_command.cc.
namespace exactsplit {

void add_init_command(CommandLine parent);
void add_run_command(CommandLine parent);
void add_prepare_command(CommandLine parent);
void add_submit_command(CommandLine parent);
void add_status_command(CommandLine parent);
void add_result_command(CommandLine parent);
void add_cancel_command(CommandLine parent);
void add_list_command(CommandLine parent);
void add_show_command(CommandLine parent);
void add_export_command(CommandLine parent);
void add_verify_command(CommandLine parent);
void add_evaluate_command(CommandLine parent);
void add_report_command(CommandLine parent);
void add_apply_command(CommandLine parent);
void add_diff_command(CommandLine parent);
void add_manifest_command(CommandLine parent);
void add_inventory_command(CommandLine parent);
void add_replicate_command(CommandLine parent);
void add_listing_command(CommandLine parent);
void add_generate_command(CommandLine parent);
void add_cluster_command(CommandLine parent);
void add_token_command(CommandLine parent);
void add_audit_log_command(CommandLine parent);
void add_gc_command(CommandLine parent);
void add_worker_command(CommandLine parent);

// Declares the commands whose code uses neither Arrow nor the store.
inline void add_client_commands(CommandLine program) {
  add_run_command(program);
  add_prepare_command(program);
  add_submit_command(program);
  add_status_command(program);
  add_result_command(program);
  add_cancel_command(program);
  add_list_command(program);
  add_inventory_command(program);
  add_replicate_command(program);
  add_listing_command(program);
  add_manifest_command(program);
  add_show_command(program);
  add_evaluate_command(program);
  add_report_command(program);
  add_apply_command(program);
  add_diff_command(program);
}

// Declares all commands, in the order of --help.
inline void add_all_commands(CommandLine program) {
  add_init_command(program);
  add_client_commands(program);
  add_export_command(program);
  add_verify_command(program);
  add_generate_command(program);
  add_cluster_command(program);
  add_token_command(program);
  add_audit_log_command(program);
  add_gc_command(program);
  add_worker_command(program);
}

}  // namespace exactsplit
