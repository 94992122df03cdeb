#include <fmt/ranges.h>

#include "cli/client/cluster_client.h"
#include "cli/client/job_display.h"
#include "cli/client/output_check.h"
#include "cli/commands/commands.h"
#include "cli/files.h"
#include "common/file.h"
#include "common/hash.h"
#include "worker/job_store/job_record.h"

namespace exactsplit {
namespace {

// Only one subcommand runs, so they share their variables.
struct TokenOptions {
  ClusterOptions cluster;
  std::string name;
  std::string role;
  std::string id;
  std::vector<std::string> input_prefixes;
  std::vector<std::string> output_prefixes;
  std::chrono::milliseconds lifetime = std::chrono::days(90);
  std::filesystem::path output_path;
  bool prints_json = false;
};

void print_tokens(const TokenOptions& options, const nlohmann::json& response) {
  if (options.prints_json) return print_json(response);
  static constexpr std::string_view kRowFormat = "{:<16}  {:<12}  {:<7}  {:<7}  {:<20}  {}  {}";
  print_line(fmt::format(kRowFormat, "ID", "NAME", "ROLE", "STATE", "EXPIRES", "INPUT PREFIXES", "OUTPUT PREFIXES"));
  for (const nlohmann::json& token : response.at("tokens")) {
    print_line(fmt::format(kRowFormat, token.value("id", ""), token.value("name", ""), token.value("role", ""),
                           token.value("state", ""), format_timestamp(token.value("expiry_time_ms", int64_t{0})),
                           token.at("input_prefixes").dump(), token.at("output_prefixes").dump()));
  }
  if (response.contains("unreadable_ids")) {
    fmt::println(stderr,
                 "warning: the tokens {} are unreadable in the store; `token revoke NAME` ends those with that name",
                 response.at("unreadable_ids").dump());
  }
}

void create_token(const TokenOptions& options) {
  if (options.input_prefixes.empty()) throw_refused("cannot create the token: expected at least one --input-prefix");
  const auto throw_existing_file = [&] {
    throw_refused("cannot write {}: it exists; name a new file", options.output_path.string());
  };
  if (std::filesystem::exists(std::filesystem::symlink_status(options.output_path))) throw_existing_file();
  check_output_path(options.output_path, {});
  ClusterClient client(options.cluster);
  const Credentials token_file = generate_token_file(client.get_credentials());
  const nlohmann::json body{{"digest", compute_sha256(token_file.token)},
                            {"name", options.name},
                            {"role", options.role},
                            {"input_prefixes", options.input_prefixes},
                            {"output_prefixes", options.output_prefixes},
                            {"expiry_time_ms", get_unix_time_ms() + options.lifetime.count()}};
  const nlohmann::json token = client.request_json({.method = "POST", .path = "/v1/tokens", .body = body.dump()});
  if (!create_file_if_absent(std::filesystem::absolute(options.output_path), encode_credentials(token_file),
                             {.mode = 0600}))
    throw_existing_file();
  print_tokens(options, {{"tokens", {token}}});
}

void list_tokens(const TokenOptions& options) {
  print_tokens(options, ClusterClient(options.cluster).request_json({.path = "/v1/tokens"}));
}

void revoke_tokens(const TokenOptions& options) {
  nlohmann::json body{{"name", options.name}};
  if (!options.id.empty()) body["id"] = options.id;
  // On a full S3 store, the worker frees space only after its first write has timed out.
  // A worker whose writes block still answers probes, so part of the timeout is left for the others.
  constexpr std::chrono::milliseconds kMaxProcessingTime{40'000};
  const nlohmann::json response =
      ClusterClient(options.cluster)
          .request_json({.method = "POST", .path = "/v1/tokens/revoke", .body = body.dump()},
                        std::min(kMaxProcessingTime, options.cluster.timeout / 2));
  print_tokens(options, response);
  if (response.at("tokens").empty())
    fmt::println(stderr, "warning: no readable token has name={:?}; check its spelling", options.name);
}

}  // namespace

void add_token_command(CommandLine parent) {
  const auto options = std::make_shared<TokenOptions>();
  CommandLine group =
      parent.add_command("token", "Create, list and revoke users' tokens", "token list --cluster worker-a:7400");

  CommandLine create = group.add_command(
      "create", "Write a new token's file, which its user passes as --credentials. Needs the workers' credentials",
      "token create alice --role analyst --input-prefix s3://data/loans --output alice.token --cluster worker-a:7400");
  create.add_option("NAME", options->name, "The user. Tokens with one name share their jobs", Presence::kRequired);
  create.add_option("--role", options->role, "reader, analyst or admin", Presence::kRequired);
  create.add_repeated_option(
      "--input-prefix", options->input_prefixes,
      "An absolute path, s3:// or local:// URI, or synthetic://, that jobs may read. Repeatable");
  create.add_repeated_option("--output-prefix", options->output_prefixes,
                             "An absolute path or s3:// URI below which jobs may write. Repeatable");
  create.add_duration_option("--expires-in", options->lifetime, "Time until the token expires, such as 12h or 90d");
  create.add_option("--output", options->output_path, "The token file, which must not exist", Presence::kRequired);
  create.set_action(create_token, options);

  CommandLine list = group.add_command("list", "List all tokens", "token list --cluster worker-a:7400");
  list.set_action(list_tokens, options);

  CommandLine revoke = group.add_command("revoke", "Revoke a user's tokens on all workers within 5 s. Jobs continue",
                                         "token revoke alice --cluster worker-a:7400");
  revoke.add_option("NAME", options->name, "The user", Presence::kRequired);
  revoke.add_option("--id", options->id, "Revoke only this token, as `token list` shows it");
  revoke.set_action(revoke_tokens, options);

  for (CommandLine command : {create, list, revoke}) {
    options->cluster.add_connection_options(command, Presence::kRequired);
    command.add_flag("--json", options->prints_json, "Print JSON");
  }
}

}  // namespace exactsplit
