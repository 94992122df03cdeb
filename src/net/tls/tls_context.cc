#include "net/tls/tls_context.h"

namespace exactsplit {

void configure_tls_context(SSL_CTX* context, const Credentials& credentials) {
  check_openssl(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                    SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1,
                "create a TLS context");
  check_openssl(
      credentials.is_token_file() ||
          (SSL_CTX_use_certificate(context, parse_certificates(credentials.certificate_pem).front().get()) == 1 &&
           SSL_CTX_use_PrivateKey(context, parse_private_key(credentials.private_key_pem).get()) == 1),
      "use the credentials for TLS");
  for (const CertificatePointer& certificate : parse_certificates(credentials.join_ca_certificates()))
    check_openssl(X509_STORE_add_cert(SSL_CTX_get_cert_store(context), certificate.get()) == 1,
                  "trust the cluster's CA");
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_num_tickets(context, 0);
}

TlsSession TlsContext::create_session(TlsRole role) {
  const std::lock_guard lock(mutex_);
  if (!context_) {
    decltype(context_) context(SSL_CTX_new(TLS_method()));
    configure_tls_context(context.get(), credentials_);
    context_ = std::move(context);
  }
  TlsSession session(SSL_new(context_.get()));
  check_openssl(session != nullptr, "create a TLS session");
  (role == TlsRole::kClient ? SSL_set_connect_state : SSL_set_accept_state)(session.get());
  return session;
}

}  // namespace exactsplit
