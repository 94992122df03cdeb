#include "cli/cluster_registration.h"

#include "store/store.h"
#include "worker/job_store/store_check.h"

namespace exactsplit {

void register_credentials(const CredentialsOption& credentials, const std::string& store_uri) {
  register_cluster(*open_store(store_uri), credentials.load_or_create_file().cluster_id);
}

}  // namespace exactsplit
