#include <algorithm>
#include <span>
#include <tuple>

#include "common/canonical_json.h"
#include "common/io_task_runner.h"
#include "model/json_field.h"
#include "store/store.h"
#include "worker/api/access_rules.h"
#include "worker/api/handler.h"
#include "worker/job_store/audit_log.h"
#include "worker/retention/store_space.h"

namespace exactsplit {
namespace {

constexpr IntegerParameter kEntryLimitParameter{"limit", 1000, 1, 1000};
constexpr uint64_t kMaxTokenRequestBytes = uint64_t{256} << 10;

HttpResponse describe_tokens(std::vector<UserToken> tokens, const std::vector<std::string>& unreadable_digests) {
  std::ranges::sort(tokens, {}, [](const UserToken& token) { return std::tie(token.name, token.expiry_time_ms); });
  nlohmann::json rows = nlohmann::json::array();
  for (const UserToken& token : tokens) rows.push_back(describe_user_token(token));
  nlohmann::json document{{"tokens", rows}};
  for (const std::string& digest : unreadable_digests) document["unreadable_ids"].push_back(UserToken::get_id(digest));
  return create_json_response(document);
}

HttpResponse create_token(ApiContext& context, const HttpRequest& request) {
  const UserToken token = parse_user_token(request.body);
  if (token.expiry_time_ms <= get_unix_time_ms())
    throw_refused("cannot create the token: expiry_time_ms={} has passed on this worker's clock", token.expiry_time_ms);
  context.services.store.check_readable();
  put_audit_entry(context.services.store, "token_creation", "", {{"token", describe_user_token(token)}});
  context.token_registry.add_token(token);
  return create_json_response(describe_user_token(token), 201);
}

HttpResponse list_tokens(ApiContext& context, const HttpRequest& /*request*/) {
  const std::shared_ptr<const TokenTable> table = context.token_registry.load_tokens();
  std::vector<UserToken> tokens;
  for (const auto& [digest, token] : table->tokens_by_digest) tokens.push_back(token);
  return describe_tokens(std::move(tokens), table->unreadable_digests);
}

void revoke_concurrently(ApiContext& context, const HttpRequest& request, std::span<UserToken> tokens) {
  IoTaskRunner().run_parallel(tokens.size(), [&](size_t index) {
    UserToken& token = tokens[index];
    if (!std::exchange(token.is_revoked, true)) {
      put_audit_entry(context.services.store, "token_revocation", get_request_owner(request).name,
                      {{"token", describe_user_token(token)}});
    }
    context.token_registry.revoke_token(token);  // An earlier request may have ended before it was durable.
  });
}

HttpResponse store_revocations(ApiContext& context, const HttpRequest& request) {
  const nlohmann::json document = parse_strict_json(request.body, "request");
  const JsonField root(document, "request");
  root.check_keys({"name", "id"});
  const std::string name = parse_token_name(root.get_member("name"));
  const std::optional<JsonField> id = root.find_member("id");
  const auto has_requested_id = [&](const std::string& digest) {
    return !id || id->get_string() == UserToken::get_id(digest);
  };
  const std::shared_ptr<const TokenTable> table = context.token_registry.load_tokens();
  std::vector<UserToken> tokens;
  for (const auto& [digest, token] : table->tokens_by_digest) {
    if (token.name == name && has_requested_id(digest)) tokens.push_back(token);
  }
  std::vector<std::string> unreadable_digests;
  std::ranges::copy_if(table->unreadable_digests, std::back_inserter(unreadable_digests), has_requested_id);
  if (tokens.empty() && unreadable_digests.empty()) {
    throw_refused("cannot revoke: no token has name={}{}", quote_text(name),
                  id ? " and id=" + quote_text(id->get_string()) : "");
  }
  // A name may have thousands of tokens that no longer work. They must not delay the revocation of the others.
  const auto inactive_tokens = std::ranges::partition(tokens, [time_ms = get_unix_time_ms()](const UserToken& token) {
    return !token.is_revoked && token.expiry_time_ms > time_ms;
  });
  revoke_concurrently(context, request, {tokens.begin(), inactive_tokens.begin()});
  for (const std::string& digest : unreadable_digests) {
    put_audit_entry(context.services.store, "token_revocation", get_request_owner(request).name,
                    {{"token", {{"id", UserToken::get_id(digest)}, {"name", name}, {"state", "unreadable"}}}});
    context.token_registry.revoke_unreadable_token(digest, name);
  }
  revoke_concurrently(context, request, inactive_tokens);  // Another worker's clock may be behind.
  context.token_registry.load_tokens();
  return describe_tokens(std::move(tokens), unreadable_digests);
}

// A user who fills the store must not keep a token by that.
HttpResponse revoke_tokens(ApiContext& context, const HttpRequest& request) {
  HttpResponse response;
  write_with_freed_space(context.services.store, /*keeps_reserve=*/false,
                         [&] { response = store_revocations(context, request); });
  return response;
}

HttpResponse get_audit_log(ApiContext& context, const HttpRequest& request) {
  constexpr size_t kMaxIdSize = 30;
  const auto parameter = request.query.find("after");
  const std::string start_id = parameter != request.query.end() ? parameter->second : "";
  if (start_id.size() > kMaxIdSize || start_id.find_first_not_of("0123456789abcdef,") != std::string::npos)
    throw_refused("invalid query parameter after={}: expected an entry's id, or a time_ms", quote_text(start_id));
  return create_json_response({{"entries", list_audit_entries(context.services.store, start_id,
                                                              get_query_integer(request, kEntryLimitParameter))}});
}

}  // namespace

void add_user_routes(HttpServer& server, ApiContext& context) {
  server.set_authorizer(std::bind_front(authorize_request, std::ref(context)));
  server.add_route({"POST", "/v1/tokens", bind_handler(context, create_token), kMaxTokenRequestBytes});
  server.add_route({"GET", "/v1/tokens", bind_handler(context, list_tokens)});
  server.add_route({"POST", "/v1/tokens/revoke", bind_handler(context, revoke_tokens), kMaxTokenRequestBytes});
  server.add_route({"GET", "/v1/audit-log", bind_handler(context, get_audit_log)});
}

}  // namespace exactsplit
