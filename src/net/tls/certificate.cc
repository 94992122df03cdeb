#include "net/tls/certificate.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <vector>

#include "common/hash.h"
#include "net/tls/openssl.h"

namespace exactsplit {
namespace {

struct CertificateRequest {
  std::string common_name;
  long serial_number = 0;
  std::vector<std::pair<int, const char*>> extensions;
};

struct CertifiedKey {
  KeyPointer key;
  CertificatePointer certificate;
};

void add_extensions(X509* certificate, X509* issuer, const CertificateRequest& request) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [extension_id, value] : request.extensions) {
    const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, extension_id, value));
    check_openssl(extension && X509_add_ext(certificate, extension.get(), -1) == 1, "add a certificate extension");
  }
}

// The certificate is self-signed if `issuer` is null.
CertifiedKey generate_certified_key(const CertificateRequest& request, const CertifiedKey* issuer) {
  CertifiedKey subject{KeyPointer(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")), CertificatePointer(X509_new())};
  check_openssl(subject.key && subject.certificate, "generate a key");
  const CertifiedKey& signer = issuer != nullptr ? *issuer : subject;
  X509* certificate = subject.certificate.get();
  const auto* common_name = reinterpret_cast<const unsigned char*>(request.common_name.c_str());
  check_openssl(X509_set_version(certificate, X509_VERSION_3) == 1 &&
                    ASN1_INTEGER_set(X509_get_serialNumber(certificate), request.serial_number) == 1 &&
                    ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z") == 1 &&
                    ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z") == 1 &&
                    X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC, common_name, -1,
                                               -1, 0) == 1 &&
                    X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get())) == 1 &&
                    X509_set_pubkey(certificate, subject.key.get()) == 1,
                "create a certificate");
  add_extensions(certificate, signer.certificate.get(), request);
  check_openssl(X509_sign(certificate, signer.key.get(), EVP_sha256()) > 0, "sign a certificate");
  return subject;
}

// Returns what `write_pem(bio)` writes.
std::string capture_pem(const auto& write_pem) {
  const BioPointer bio(BIO_new(BIO_s_mem()));
  check_openssl(bio && write_pem(bio.get()) == 1, "encode PEM");
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(bio.get(), &data));
  return {data, size};
}

}  // namespace

void generate_certificates(Credentials& credentials) {
  // A rotation trusts two CAs, which some TLS clients distinguish only by name.
  const std::string name = "exactsplit CA " + credentials.cluster_id + " " + encode_hex(generate_random_bytes(4));
  const CertifiedKey authority = generate_certified_key({.common_name = name,
                                                         .serial_number = 1,
                                                         .extensions = {{NID_basic_constraints, "critical,CA:TRUE"},
                                                                        {NID_key_usage, "critical,keyCertSign"},
                                                                        {NID_subject_key_identifier, "hash"}}},
                                                        nullptr);
  const CertifiedKey member = generate_certified_key({.common_name = "exactsplit",
                                                      .serial_number = 2,
                                                      .extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                                                                     {NID_key_usage, "critical,digitalSignature"},
                                                                     {NID_ext_key_usage, "serverAuth,clientAuth"},
                                                                     {NID_subject_alt_name, "DNS:exactsplit"},
                                                                     {NID_authority_key_identifier, "keyid"}}},
                                                     &authority);
  credentials.ca_certificate_pem =
      capture_pem([&](BIO* bio) { return PEM_write_bio_X509(bio, authority.certificate.get()); });
  credentials.certificate_pem =
      capture_pem([&](BIO* bio) { return PEM_write_bio_X509(bio, member.certificate.get()); });
  credentials.private_key_pem = capture_pem(
      [&](BIO* bio) { return PEM_write_bio_PrivateKey(bio, member.key.get(), nullptr, nullptr, 0, nullptr, nullptr); });
}

}  // namespace exactsplit
