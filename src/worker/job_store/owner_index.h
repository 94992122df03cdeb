#pragma once

#include <cstdint>
#include <string>
#include <vector>

// Which token has submitted a job, or has created a manifest or an inventory. Those two are stored once by their
// content, so they may have several owners. Functions block and throw as Store does.
namespace exactsplit {

class Store;

// A token, by what outlasts its renewal. Its objects derive only from files within `input_prefixes`.
struct Owner {
  std::string name;  // Empty for the workers' credentials, which own nothing.
  std::vector<std::string> input_prefixes;

  auto operator<=>(const Owner&) const = default;
};

struct OwnedJob {
  int64_t submission_time_ms = 0;
  std::string id;

  [[nodiscard]] std::string get_key() const;
  auto operator<=>(const OwnedJob&) const = default;
};

// `key` is that of a manifest, an inventory or an OwnedJob. The entry is durable after the store's next durable put or
// confirm_puts.
void put_owned_object(Store& store, const Owner& owner, const std::string& key);
bool is_owned_object(Store& store, const Owner& owner, const std::string& key);

// Returns the prefix that the owner's entries add to those keys.
std::string get_owner_prefix(const Owner& owner);

// The entry precedes the job's record, so a listed job may not exist.
void put_owned_job(Store& store, const Owner& owner, const OwnedJob& job);
std::vector<OwnedJob> list_owned_jobs(Store& store, const Owner& owner);

}  // namespace exactsplit
