#include "runtime/certificate.hpp"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "runtime/openssl_support.hpp"

namespace tickarena {
namespace {

constexpr long kSecondsPerDay = 24L * 60 * 60;
constexpr long kValidityDayCount = 365;
constexpr int kSerialNumberBitCount = 127;

bool add_extension(X509* certificate, int identifier, const std::string& value) {
  const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, identifier, value.c_str()));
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

}  // namespace

Result<CertificateAndKey> generate_certificate(const std::vector<std::string>& hosts) {
  const OpenSslPointer<EVP_PKEY, EVP_PKEY_free> key(EVP_EC_gen("P-256"));
  const OpenSslPointer<X509, X509_free> owner(X509_new());
  X509* certificate = owner.get();
  X509_NAME* name = X509_get_subject_name(certificate);
  const std::string alternative_names = format_alternative_names(hosts);
  const bool is_signed =
      key != nullptr && X509_set_version(certificate, X509_VERSION_3) == 1 &&
      set_random_serial_number(certificate) &&
      X509_gmtime_adj(X509_getm_notBefore(certificate), -kSecondsPerDay) != nullptr &&
      X509_gmtime_adj(X509_getm_notAfter(certificate), kValidityDayCount * kSecondsPerDay) !=
          nullptr &&
      X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC,
                                 reinterpret_cast<const unsigned char*>("tickarena"), -1, -1,
                                 0) == 1 &&
      X509_set_issuer_name(certificate, name) == 1 &&
      X509_set_pubkey(certificate, key.get()) == 1 &&
      add_extension(certificate, NID_subject_alt_name, alternative_names) &&
      add_extension(certificate, NID_ext_key_usage, "serverAuth") &&
      X509_sign(certificate, key.get(), EVP_sha256()) > 0;
  if (!is_signed) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot generate a certificate for hosts=[{}]: {}", alternative_names,
                      take_openssl_error());
  }
  return CertificateAndKey{
      .certificate_pem = encode_pem([&](BIO* bio) { PEM_write_bio_X509(bio, certificate); }),
      .private_key_pem = encode_pem([&](BIO* bio) {
        PEM_write_bio_PrivateKey(bio, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
      })};
}

}  // namespace tickarena
