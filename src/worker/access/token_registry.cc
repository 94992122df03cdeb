#include "worker/access/token_registry.h"

#include <set>
#include <thread>

#include "common/hash.h"
#include "common/io_task_runner.h"
#include "model/job.h"
#include "store/store.h"
#include "store/unreadable_object.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

constexpr std::chrono::milliseconds kMinListingInterval{100};
// A client tries another worker after 3 s.
constexpr std::chrono::seconds kListingWaitTimeout{2};
const std::string kRevocationSuffix = ",revoked";

std::string get_named_revocation(const std::string& digest, const std::string& name) {
  return fmt::format("{}{},{}", digest, kRevocationSuffix, name);
}

// A defective token is invalid, and affects no other.
std::optional<UserToken> read_token(Store& store, const std::string& key) {
  try {
    if (const std::optional<Bytes> bytes = read_unless_defective(store, [&] { return store.get_without_barrier(key); }))
      return parse_user_token(*bytes);
  } catch (const Error& error) {
    if (error.get_kind() == ErrorKind::kUnavailable) throw;
    log_warning({}, "cannot read the token at key={}: {}", key, error.what());
  }
  return std::nullopt;
}

}  // namespace

TokenRegistry::TokenRegistry(Store& store, const std::string& cluster_id)
    : store_(store), prefix_("tokens/" + cluster_id + "/") {}

std::shared_ptr<const UserToken> TokenRegistry::find_token(const std::string& secret) {
  const std::string digest = compute_sha256(secret);
  std::shared_ptr<const TokenTable> tokens = find_recent_tokens(Clock::now() - kMaxRevocationDelay);
  if (!tokens || !tokens->tokens_by_digest.contains(digest)) tokens = load_tokens();
  const auto entry = tokens->tokens_by_digest.find(digest);
  return entry == tokens->tokens_by_digest.end() ? nullptr : std::make_shared<const UserToken>(entry->second);
}

std::shared_ptr<const TokenTable> TokenRegistry::find_recent_tokens(Clock::time_point min_time) {
  const std::scoped_lock lock(mutex_);
  return listing_time_ >= min_time ? tokens_ : nullptr;
}

std::shared_ptr<const TokenTable> TokenRegistry::load_tokens(std::chrono::milliseconds max_age) {
  const Clock::time_point min_time = Clock::now() - max_age;
  if (auto tokens = find_recent_tokens(min_time)) return tokens;
  // ThreadSanitizer may not intercept a timed lock with the steady clock.
  const std::unique_lock listing_lock(listing_mutex_, std::chrono::system_clock::now() + kListingWaitTimeout);
  if (!listing_lock)
    throw_unavailable("cannot list the tokens: the store has not answered for {} s", kListingWaitTimeout.count());
  if (auto tokens = find_recent_tokens(min_time)) return tokens;
  std::this_thread::sleep_until(attempt_time_ + kMinListingInterval);
  attempt_time_ = Clock::now();
  auto tokens = std::make_shared<const TokenTable>(read_tokens(*tokens_));
  const std::scoped_lock lock(mutex_);
  listing_time_ = attempt_time_;
  return tokens_ = std::move(tokens);
}

TokenTable TokenRegistry::read_tokens(const TokenTable& known_table) {
  const auto& known_tokens = known_table.tokens_by_digest;
  std::set<std::string> names;
  for (const StoreEntry& entry : store_.list(prefix_)) names.insert(entry.key.substr(prefix_.size()));
  TokenTable table;
  auto& tokens = table.tokens_by_digest;
  std::vector<std::string> new_digests;
  for (const std::string& name : names) {
    if (const auto entry = known_tokens.find(name); entry != known_tokens.end()) {
      tokens.insert(*entry);
    } else if (is_digest(name)) {
      new_digests.push_back(name);
    }
  }
  std::mutex mutex;
  IoTaskRunner().run_parallel(new_digests.size(), [&](size_t index) {
    std::optional<UserToken> token = read_token(store_, prefix_ + new_digests[index]);
    const std::scoped_lock lock(mutex);
    if (token && token->digest == new_digests[index]) {
      tokens.emplace(new_digests[index], std::move(*token));
    } else {
      table.unreadable_digests.push_back(new_digests[index]);
    }
  });
  for (auto& [digest, token] : tokens) {
    token.is_revoked =
        names.contains(digest + kRevocationSuffix) || names.contains(get_named_revocation(digest, token.name));
  }
  return table;
}

void TokenRegistry::add_token(const UserToken& token) {
  const std::string bytes = encode_user_token(token);
  if (!store_.put_if_absent(prefix_ + token.digest, bytes) && store_.get(prefix_ + token.digest) != bytes)
    throw_refused("cannot create the token: id={} exists with other settings; use a new secret", token.get_id());
}

void TokenRegistry::revoke_token(const UserToken& token) {
  store_.put_if_absent(prefix_ + token.digest + kRevocationSuffix, "");
}

void TokenRegistry::revoke_unreadable_token(const std::string& digest, const std::string& name) {
  store_.put_if_absent(prefix_ + get_named_revocation(digest, name), "");
}

}  // namespace exactsplit
