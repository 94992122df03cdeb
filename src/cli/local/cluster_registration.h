#pragma once

#include <string>

#include "cli/options/credentials_option.h"

namespace exactsplit {

// When a command may start an empty store.
enum class StoreCreation {
  kAlways,
  kUnlessUnmounted,  // Not where the store's volume appears to be unmounted.
  kNever,
};

// Creates the credentials file if it is absent, and allows its workers to use the store. Throws kRefused if that would
// start a store that `creation` does not allow. Returns the cluster id.
std::string register_credentials(const CredentialsOption& credentials, const std::string& store_uri,
                                 StoreCreation creation = StoreCreation::kUnlessUnmounted);

// Throws as register_credentials does with kUnlessUnmounted. Creates nothing. A store that `is_in_cluster_directory`
// is not shared with other users, so credentials with a complete history have recorded it unless it is new.
void check_store_creation(const CredentialsOption& credentials, const std::string& store_uri,
                          bool is_in_cluster_directory);

// Throws kRefused if `credentials` are not those of `previous_cluster_id`, which may be empty, and the store has
// unfinished jobs that only workers with other credentials would resume. Creates nothing.
void check_no_job_is_stranded(const CredentialsOption& credentials, const std::string& store_uri,
                              const std::string& previous_cluster_id);

// Makes check_no_job_is_stranded accept the credentials of `cluster_id` despite the pools that have such jobs now.
void abandon_stranded_jobs(const std::string& store_uri, const std::string& cluster_id);

}  // namespace exactsplit
