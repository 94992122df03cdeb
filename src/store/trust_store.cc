#include "store/trust_store.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>

namespace exactsplit {
namespace {

using TrustStore = std::shared_ptr<X509_STORE>;

TrustStore load_trust_store(const std::string& ca_file) {
  TrustStore store(X509_STORE_new(), X509_STORE_free);
  // The flags are libcurl's: an intermediate certificate in the file is trusted too.
  if (store && X509_STORE_load_file(store.get(), ca_file.c_str()) == 1 &&
      X509_STORE_set_flags(store.get(), X509_V_FLAG_TRUSTED_FIRST | X509_V_FLAG_PARTIAL_CHAIN) == 1)
    return store;
  ERR_clear_error();
  return nullptr;
}

TrustStore find_trust_store(const std::string& ca_file) {
  struct LoadedStores {
    std::mutex mutex;
    std::map<std::string, std::pair<std::filesystem::file_time_type, TrustStore>> stores_by_path;
  };
  static auto* const loaded = new LoadedStores;  // Requests may outlive static objects.
  std::error_code error;
  const auto modification_time = std::filesystem::last_write_time(ca_file, error);
  if (error) return nullptr;
  const std::lock_guard lock(loaded->mutex);
  auto& [loaded_time, store] = loaded->stores_by_path[ca_file];
  if (!store || loaded_time != modification_time) store = load_trust_store(ca_file);
  loaded_time = modification_time;
  return store;
}

CURLcode set_trust_store(CURL* /*handle*/, void* context, void* store) {
  SSL_CTX_set1_cert_store(static_cast<SSL_CTX*>(context), static_cast<X509_STORE*>(store));
  return CURLE_OK;
}

}  // namespace

void share_trust_store(CURL* handle, const std::string& ca_file) {
  thread_local TrustStore store;  // Outlives the transfer, even if the file changes.
  store = find_trust_store(ca_file);
  if (!store || curl_easy_setopt(handle, CURLOPT_SSL_CTX_FUNCTION, set_trust_store) != CURLE_OK) return;
  curl_easy_setopt(handle, CURLOPT_SSL_CTX_DATA, store.get());
  curl_easy_setopt(handle, CURLOPT_CAINFO, nullptr);
  curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
}

}  // namespace exactsplit
