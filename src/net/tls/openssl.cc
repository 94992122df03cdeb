#include "net/tls/openssl.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include "common/error.h"

namespace exactsplit {
namespace {

BioPointer open_text(const std::string& text) {
  return BioPointer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

// Keeps OpenSSL from prompting on the terminal.
int refuse_passphrase(char* /*buffer*/, int /*size*/, int /*is_write*/, void* /*context*/) { return -1; }

}  // namespace

void check_openssl(bool is_success, std::string_view operation) {
  if (is_success) return;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  throw_refused("cannot {}: {}", operation, reason != nullptr ? reason : "OpenSSL reported no reason");
}

bool are_secrets_equal(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

std::vector<CertificatePointer> parse_certificates(const std::string& pem) {
  const BioPointer bio = open_text(pem);
  std::vector<CertificatePointer> certificates;
  do {
    certificates.emplace_back(PEM_read_bio_X509(bio.get(), nullptr, refuse_passphrase, nullptr));
    check_openssl(certificates.back() != nullptr, "parse a certificate of the credentials");
  } while (BIO_eof(bio.get()) == 0);
  return certificates;
}

KeyPointer parse_private_key(const std::string& pem) {
  KeyPointer key(PEM_read_bio_PrivateKey(open_text(pem).get(), nullptr, refuse_passphrase, nullptr));
  check_openssl(key != nullptr, "parse the private key of the credentials");
  return key;
}

}  // namespace exactsplit
