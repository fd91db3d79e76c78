#include "runtime/certificate.hpp"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "base/node_identity.hpp"
#include "runtime/openssl_support.hpp"

namespace tickarena {
namespace {

constexpr long kSecondsPerDay = 24L * 60 * 60;
constexpr long kServerValidityDayCount = 365;
constexpr long kNodeValidityDayCount = 5 * 365L;
constexpr long kAuthorityValidityDayCount = 20 * 365L;
constexpr int kSerialNumberBitCount = 127;

struct CertificateProfile {
  std::string common_name;
  long validity_day_count = 0;
  /// The NID of each extension, and its value in the syntax of x509v3_config(5).
  std::vector<std::pair<int, std::string>> extensions;
};

bool add_extension(X509* certificate, X509* issuer, int identifier, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()));
  return extension != nullptr && X509_add_ext(certificate, extension.get(), -1) == 1;
}

bool set_random_serial_number(X509* certificate) {
  const OpenSslPointer<BIGNUM, BN_free> number(BN_new());
  return BN_rand(number.get(), kSerialNumberBitCount, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
         BN_to_ASN1_INTEGER(number.get(), X509_get_serialNumber(certificate)) != nullptr;
}

std::string format_alternative_names(const std::vector<std::string>& hosts) {
  std::string names;
  for (const std::string& host : hosts) {
    const OpenSslPointer<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> ip_address(
        a2i_IPADDRESS(host.c_str()));
    names += fmt::format("{}{}:{}", names.empty() ? "" : ",", ip_address ? "IP" : "DNS", host);
  }
  return names;
}

template <typename WritePem>
std::string encode_pem(WritePem write_pem) {
  const OpenSslPointer<BIO, BIO_free> bio(BIO_new(BIO_s_mem()));
  write_pem(bio.get());
  char* data = nullptr;
  const long size = BIO_get_mem_data(bio.get(), &data);
  return {data, static_cast<size_t>(size)};
}

/// The certificate is self-signed if `issuer` and `issuer_key` are null.
Result<CertificateAndKey> sign_certificate(const CertificateProfile& profile,
                                           X509* issuer = nullptr, EVP_PKEY* issuer_key = nullptr) {
  const OpenSslPointer<EVP_PKEY, EVP_PKEY_free> key(EVP_EC_gen("P-256"));
  const OpenSslPointer<X509, X509_free> owner(X509_new());
  X509* certificate = owner.get();
  if (issuer == nullptr) {
    issuer = certificate;
    issuer_key = key.get();
  }
  const bool is_signed =
      key != nullptr && X509_set_version(certificate, X509_VERSION_3) == 1 &&
      set_random_serial_number(certificate) &&
      X509_gmtime_adj(X509_getm_notBefore(certificate), -kSecondsPerDay) != nullptr &&
      X509_gmtime_adj(X509_getm_notAfter(certificate),
                      profile.validity_day_count * kSecondsPerDay) != nullptr &&
      X509_NAME_add_entry_by_txt(
          X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
          reinterpret_cast<const unsigned char*>(profile.common_name.c_str()), -1, -1, 0) == 1 &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1 &&
      X509_set_pubkey(certificate, key.get()) == 1 &&
      std::ranges::all_of(profile.extensions,
                          [&](const auto& extension) {
                            return add_extension(certificate, issuer, extension.first,
                                                 extension.second);
                          }) &&
      X509_sign(certificate, issuer_key, EVP_sha256()) > 0;
  if (!is_signed) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot generate a certificate for common_name={}: {}", profile.common_name,
                      take_openssl_error());
  }
  return CertificateAndKey{
      .certificate_pem = encode_pem([&](BIO* bio) { PEM_write_bio_X509(bio, certificate); }),
      .private_key_pem = encode_pem([&](BIO* bio) {
        PEM_write_bio_PrivateKey(bio, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
      })};
}

OpenSslPointer<BIO, BIO_free> open_text(const std::string& text) {
  return OpenSslPointer<BIO, BIO_free>(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

}  // namespace

Result<CertificateAndKey> generate_certificate(const std::vector<std::string>& hosts) {
  const std::string alternative_names = format_alternative_names(hosts);
  // Key identifiers let a proxy trust several such certificates, which all have the same name.
  // Those of 0.1.0 have none, so their common name "tickarena" must not be used.
  auto certificate = sign_certificate({"tickarena server",
                                       kServerValidityDayCount,
                                       {{NID_subject_alt_name, alternative_names},
                                        {NID_ext_key_usage, "serverAuth"},
                                        {NID_subject_key_identifier, "hash"},
                                        {NID_authority_key_identifier, "keyid:always"}}});
  if (!certificate) {
    return make_error(certificate.error().code, "hosts=[{}]: {}", alternative_names,
                      certificate.error().message);
  }
  return certificate;
}

Result<CertificateAndKey> generate_authority() {
  // Key identifiers tell two CAs of the same name apart while one replaces the other.
  return sign_certificate({"tickarena cluster CA",
                           kAuthorityValidityDayCount,
                           {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                            {NID_key_usage, "critical,keyCertSign"},
                            {NID_subject_key_identifier, "hash"}}});
}

Result<CertificateAndKey> issue_node_certificate(const CertificateAndKey& authority,
                                                 NodeId node_id) {
  const OpenSslPointer<X509, X509_free> issuer(
      PEM_read_bio_X509(open_text(authority.certificate_pem).get(), nullptr, nullptr, nullptr));
  const OpenSslPointer<EVP_PKEY, EVP_PKEY_free> issuer_key(PEM_read_bio_PrivateKey(
      open_text(authority.private_key_pem).get(), nullptr, nullptr, nullptr));
  if (issuer == nullptr || issuer_key == nullptr ||
      X509_check_private_key(issuer.get(), issuer_key.get()) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load the CA's certificate and key: {}",
                      take_openssl_error());
  }
  return sign_certificate({get_certificate_name(node_id),
                           kNodeValidityDayCount,
                           {{NID_basic_constraints, "critical,CA:FALSE"},
                            {NID_key_usage, "critical,digitalSignature"},
                            {NID_ext_key_usage, "serverAuth,clientAuth"},
                            {NID_authority_key_identifier, "keyid"}}},
                          issuer.get(), issuer_key.get());
}

}  // namespace tickarena
