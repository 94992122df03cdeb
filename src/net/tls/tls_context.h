#pragma once

#include <mutex>

#include "net/tls/credentials.h"
#include "net/tls/openssl.h"

namespace exactsplit {

enum class TlsRole { kClient, kServer };

// Makes `context` use TLS 1.3 with AES-128-GCM, present the certificate if `credentials` have one, and require one from
// their CAs. Throws kRefused if the certificates or the key are invalid.
void configure_tls_context(SSL_CTX* context, const Credentials& credentials);

// Creates mutual TLS sessions. It initializes OpenSSL on first use, so a loopback cluster does not pay for it.
// Thread-safe.
class TlsContext {
 public:
  explicit TlsContext(Credentials credentials) : credentials_(std::move(credentials)) {}

  TlsSession create_session(TlsRole role);

 private:
  const Credentials credentials_;
  std::mutex mutex_;
  OpenSslPointer<SSL_CTX, SSL_CTX_free> context_;
};

}  // namespace exactsplit
