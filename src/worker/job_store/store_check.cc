#include "worker/job_store/store_check.h"

#include <algorithm>
#include <cctype>

#include "common/canonical_json.h"
#include "common/error.h"
#include "store/store.h"

namespace exactsplit {
namespace {

constexpr size_t kMaxPoolNameSize = 64;

std::string get_cluster_key(const std::string& cluster_id) { return "clusters/" + cluster_id; }

// At start-up, a denial most likely means wrong credentials.
void refuse_if_denied(const auto& use_store) {
  try {
    use_store();
  } catch (const Error& error) {
    if (error.get_cause() != ErrorCause::kAccessDenied) throw;
    throw_refused("{}", error.what());
  }
}

}  // namespace

bool is_cluster_registered(Store& store, const std::string& cluster_id) {
  bool is_registered = false;
  refuse_if_denied([&] { is_registered = store.contains(get_cluster_key(cluster_id)); });
  return is_registered;
}

void register_cluster(Store& store, const std::string& cluster_id) {
  if (is_cluster_registered(store, cluster_id)) return;
  refuse_if_denied([&] { store.put_if_absent(get_cluster_key(cluster_id), ""); });
}

std::unique_ptr<Store> open_cluster_store(const std::string& uri, const std::string& cluster_id) {
  refuse_if_denied([&] {
    const std::unique_ptr<Store> store = open_store(uri);
    if (!is_cluster_registered(*store, cluster_id)) {
      throw_refused(
          "cannot use the store: it lacks cluster_id={} of the credentials; check that its volume is mounted, give "
          "every worker the same shared --store, "
          "and register the credentials there with `exactsplit cluster credentials`",
          cluster_id);
    }
    store->check_put_if_absent();
  });
  return open_store(uri, get_cluster_key(cluster_id));
}

std::string get_pool_id(const std::string& cluster_id, const std::string& pool_name) {
  const auto is_allowed = [](unsigned char byte) { return std::isalnum(byte) != 0 || byte == '-' || byte == '_'; };
  if (pool_name.empty() || pool_name.size() > kMaxPoolNameSize || !std::ranges::all_of(pool_name, is_allowed)) {
    throw_refused("cannot use --pool={}: expected 1 to {} letters, digits, '-' or '_'", quote_text(pool_name),
                  kMaxPoolNameSize);
  }
  return cluster_id + "." + pool_name;
}

}  // namespace exactsplit
