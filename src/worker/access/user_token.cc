#include "worker/access/user_token.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <set>

#include "input/paths/path_scope.h"
#include "model/job.h"
#include "model/json_field.h"
#include "worker/job_store/job_record.h"

namespace exactsplit {
namespace {

constexpr auto kRoleNames = std::to_array<std::string_view>({"reader", "analyst", "admin"});
constexpr size_t kMaxNameSize = 64;
constexpr size_t kMaxPrefixCount = 64;
constexpr size_t kMaxPrefixSize = 1024;

std::vector<std::string> parse_prefixes(const JsonField& field, size_t min_count) {
  std::set<std::string> prefixes;
  for (const JsonField& element : field.list_elements(min_count, kMaxPrefixCount)) {
    const std::string prefix = normalize_prefix(element.get_string());
    if (prefix.size() > kMaxPrefixSize) element.throw_unexpected(fmt::format("at most {} bytes", kMaxPrefixSize));
    prefixes.insert(prefix);
  }
  return {prefixes.begin(), prefixes.end()};
}

nlohmann::json describe_permissions(const UserToken& token) {
  return {{"name", token.name},
          {"role", kRoleNames.at(static_cast<size_t>(token.role))},
          {"input_prefixes", token.input_prefixes},
          {"output_prefixes", token.output_prefixes},
          {"expiry_time_ms", token.expiry_time_ms}};
}

}  // namespace

std::string parse_token_name(const JsonField& field) {
  const std::string& name = field.get_string();
  const auto is_alphanumeric = [](char character) { return std::isalnum(character, std::locale::classic()); };
  const auto is_allowed = [&](char character) {
    return is_alphanumeric(character) || std::string_view("._@-").find(character) != std::string_view::npos;
  };
  if (name.size() > kMaxNameSize || !is_alphanumeric(name.front()) || !std::ranges::all_of(name, is_allowed)) {
    field.throw_unexpected(
        fmt::format("up to {} letters, digits, '.', '_', '@' or '-', beginning with a letter or digit", kMaxNameSize));
  }
  return name;
}

UserToken parse_user_token(std::string_view text) {
  const nlohmann::json document = parse_strict_json(text, "token");
  const JsonField root(document, "token");
  root.check_keys({"digest", "name", "role", "input_prefixes", "output_prefixes", "expiry_time_ms"});
  UserToken token{.digest = root.get_member("digest").get_string(),
                  .name = parse_token_name(root.get_member("name")),
                  .role = static_cast<UserRole>(root.get_member("role").get_name_index(kRoleNames)),
                  .input_prefixes = parse_prefixes(root.get_member("input_prefixes"), 1),
                  .output_prefixes = parse_prefixes(root.get_member("output_prefixes"), 0),
                  .expiry_time_ms = static_cast<int64_t>(root.get_member("expiry_time_ms").get_integer(0))};
  if (!is_digest(token.digest)) root.get_member("digest").throw_unexpected("64 lower-case hexadecimal digits");
  if (token.role == UserRole::kReader && !token.output_prefixes.empty())
    root.get_member("output_prefixes").throw_unexpected("none, because a reader runs no job");
  return token;
}

std::string encode_user_token(const UserToken& token) {
  nlohmann::json document = describe_permissions(token);
  document["digest"] = token.digest;
  return document.dump();
}

nlohmann::json describe_user_token(const UserToken& token) {
  nlohmann::json document = describe_permissions(token);
  document["id"] = token.get_id();
  document["state"] = token.is_revoked ? "revoked" : token.expiry_time_ms <= get_unix_time_ms() ? "expired" : "valid";
  return document;
}

}  // namespace exactsplit
