#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

// Ownership and error handling for OpenSSL's C interface.
namespace exactsplit {

template <auto kFreeFunction>
struct OpenSslDeleter {
  void operator()(auto* object) const { kFreeFunction(object); }
};

template <typename Object, auto kFreeFunction>
using OpenSslPointer = std::unique_ptr<Object, OpenSslDeleter<kFreeFunction>>;

using BioPointer = OpenSslPointer<BIO, BIO_free>;
using CertificatePointer = OpenSslPointer<X509, X509_free>;
using KeyPointer = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;
using TlsSession = OpenSslPointer<SSL, SSL_free>;

// Throws kRefused with "cannot OPERATION" and OpenSSL's reason, unless `is_success`.
void check_openssl(bool is_success, std::string_view operation);

// Compares in a time that depends only on the sizes.
bool are_secrets_equal(std::string_view left, std::string_view right);

// Both throw kRefused for malformed PEM. The first returns at least one certificate.
std::vector<CertificatePointer> parse_certificates(const std::string& pem);
KeyPointer parse_private_key(const std::string& pem);

}  // namespace exactsplit
