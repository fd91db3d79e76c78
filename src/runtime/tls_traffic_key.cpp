#include "runtime/tls_traffic_key.hpp"

#include <openssl/core_names.h>
#include <openssl/kdf.h>

#include <span>

#include "base/assert.hpp"
#include "runtime/openssl_support.hpp"

namespace tickarena {
namespace {

struct SuiteAlgorithms {
  const char* cipher_name;
  size_t key_size;
  std::string_view hash_name;
  size_t hash_size;
};

constexpr std::array<SuiteAlgorithms, 3> kSuiteAlgorithms = {{
    {"AES-128-GCM", 16, "SHA256", 32},
    {"AES-256-GCM", 32, "SHA384", 48},
    {"ChaCha20-Poly1305", 32, "SHA256", 32},
}};

size_t get_suite_index(TlsCipherSuite suite) {
  return static_cast<size_t>(suite) - static_cast<size_t>(TlsCipherSuite::kAes128GcmSha256);
}

/// Overwrites the key of this thread's latest record.
void erase_context_key(TlsCipherSuite suite) {
  constexpr std::array<unsigned char, 32> kZeros{};
  std::array<char, kTlsTagSize> tag{};
  get_cipher_context(suite).seal_text(
      std::span(kZeros).first(kSuiteAlgorithms.at(get_suite_index(suite)).key_size),
      std::span(kZeros).first<12>(), {}, {}, tag);
}

/// HKDF-Expand-Label with an empty context (RFC 8446, 7.1).
void expand_label(const SuiteAlgorithms& algorithms, TlsTrafficSecret secret, std::string label,
                  std::span<unsigned char> output) {
  const OpenSslPointer<EVP_KDF, EVP_KDF_free> function(
      EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr));
  const OpenSslPointer<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(function.get()));
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string hash_name(algorithms.hash_name);
  std::string prefix = "tls13 ";
  const std::array parameters = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, hash_name.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), algorithms.hash_size),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  const int status = EVP_KDF_derive(context.get(), output.data(), output.size(), parameters.data());
  TICKARENA_ASSERT_EQ(status, 1);
}

}  // namespace

CipherContext& get_cipher_context(TlsCipherSuite suite) {
  thread_local std::array<std::optional<CipherContext>, kSuiteAlgorithms.size()> contexts;
  const size_t index = get_suite_index(suite);
  std::optional<CipherContext>& context = contexts.at(index);
  return context ? *context : context.emplace(kSuiteAlgorithms[index].cipher_name);
}

TlsTrafficKey::TlsTrafficKey(TlsCipherSuite suite, const TlsTrafficSecret& secret)
    : suite_(suite), secret_(secret) {
  derive_key();
}

TlsTrafficKey::~TlsTrafficKey() {
  erase_context_key(suite_);
}

void TlsTrafficKey::derive_key() {
  const SuiteAlgorithms& algorithms = kSuiteAlgorithms.at(get_suite_index(suite_));
  expand_label(algorithms, secret_, "key", {key_.data(), algorithms.key_size});
  expand_label(algorithms, secret_, "iv", initialization_vector_);
  sequence_number_ = 0;
}

void TlsTrafficKey::update_secret() {
  const SuiteAlgorithms& algorithms = kSuiteAlgorithms.at(get_suite_index(suite_));
  expand_label(algorithms, secret_, "traffic upd", {secret_.data(), algorithms.hash_size});
  derive_key();
  erase_context_key(suite_);
}

CipherContext::Key TlsTrafficKey::get_key() const {
  return {key_.data(), kSuiteAlgorithms[get_suite_index(suite_)].key_size};
}

std::array<unsigned char, 12> TlsTrafficKey::take_nonce() {
  std::array<unsigned char, 12> nonce = initialization_vector_;
  for (size_t index = 0; index < sizeof(sequence_number_); ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<unsigned char>(sequence_number_ >> (8 * index));
  }
  ++sequence_number_;
  return nonce;
}

void TlsTrafficKey::seal_record(TlsContentType type, ByteView content, Bytes& output) {
  const size_t body_size = content.size() + sizeof(type) + kTlsTagSize;
  const std::array<char, kTlsHeaderSize> header = {
      static_cast<char>(TlsContentType::kApplicationData), 3, 3, static_cast<char>(body_size >> 8),
      static_cast<char>(body_size)};
  output.append(header.data(), header.size());
  const size_t text_offset = output.size();
  output.append(content).push_back(static_cast<char>(type));
  std::array<char, kTlsTagSize> tag{};
  get_cipher_context(suite_).seal_text(get_key(), take_nonce(), {header.data(), header.size()},
                                       std::span(output).subspan(text_offset), tag);
  output.append(tag.data(), tag.size());
}

std::optional<TlsContentType> TlsTrafficKey::open_record(ByteView record, Bytes& output) {
  TICKARENA_ASSERT(record.size() >= kTlsHeaderSize + kTlsTagSize);
  const size_t text_offset = output.size();
  output.append(record.substr(kTlsHeaderSize));
  const std::span text(&output[text_offset], record.size() - kTlsHeaderSize - kTlsTagSize);
  if (!get_cipher_context(suite_).open_text(get_key(), take_nonce(),
                                            record.substr(0, kTlsHeaderSize), text,
                                            std::span(output).last<kTlsTagSize>())) {
    output.resize(text_offset);
    return std::nullopt;
  }
  // The type follows the content, and zeros of padding follow the type.
  const size_t type_index = ByteView(text.data(), text.size()).find_last_not_of('\0');
  if (type_index == ByteView::npos) {
    output.resize(text_offset);
    return TlsContentType::kInvalid;
  }
  const auto type = static_cast<TlsContentType>(text[type_index]);
  output.resize(text_offset + type_index);
  return type;
}

}  // namespace tickarena
