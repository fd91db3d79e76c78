#include "runtime/tls_traffic_key.hpp"

#include <openssl/core_names.h>
#include <openssl/evp.h>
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
  const int status = EVP_EncryptInit_ex2(get_cipher_context(suite), nullptr, kZeros.data(),
                                         kZeros.data(), nullptr);
  TICKARENA_ASSERT_EQ(status, 1);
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

/// Encrypts or decrypts `text` in place. Returns false if the tag does not match.
bool transform_text(EVP_CIPHER_CTX* context, std::span<char> text) {
  auto* const data = reinterpret_cast<unsigned char*>(text.data());
  int size = 0;
  return EVP_CipherUpdate(context, data, &size, data, static_cast<int>(text.size())) == 1 &&
         EVP_CipherFinal_ex(context, data + size, &size) == 1;
}

}  // namespace

EVP_CIPHER_CTX* get_cipher_context(TlsCipherSuite suite) {
  using CipherContext = OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free>;
  thread_local std::array<CipherContext, kSuiteAlgorithms.size()> contexts;
  const size_t index = get_suite_index(suite);
  CipherContext& context = contexts.at(index);
  if (!context) {
    context.reset(EVP_CIPHER_CTX_new());
    const EVP_CIPHER* cipher = EVP_get_cipherbyname(kSuiteAlgorithms[index].cipher_name);
    TICKARENA_ASSERT_EQ(EVP_EncryptInit_ex2(context.get(), cipher, nullptr, nullptr, nullptr), 1);
  }
  return context.get();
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

EVP_CIPHER_CTX* TlsTrafficKey::start_record(ByteView record, bool is_sealing) {
  std::array<unsigned char, 12> nonce = initialization_vector_;
  for (size_t index = 0; index < sizeof(sequence_number_); ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<unsigned char>(sequence_number_ >> (8 * index));
  }
  ++sequence_number_;
  EVP_CIPHER_CTX* const context = get_cipher_context(suite_);
  int size = 0;
  const bool has_started =
      EVP_CipherInit_ex2(context, nullptr, key_.data(), nonce.data(), is_sealing ? 1 : 0,
                         nullptr) == 1 &&
      EVP_CipherUpdate(context, nullptr, &size,
                       reinterpret_cast<const unsigned char*>(record.data()), kTlsHeaderSize) == 1;
  TICKARENA_ASSERT(has_started);
  return context;
}

void TlsTrafficKey::seal_record(TlsContentType type, ByteView content, Bytes& output) {
  const size_t body_size = content.size() + sizeof(type) + kTlsTagSize;
  const std::array<char, kTlsHeaderSize> header = {
      static_cast<char>(TlsContentType::kApplicationData), 3, 3, static_cast<char>(body_size >> 8),
      static_cast<char>(body_size)};
  output.append(header.data(), header.size());
  const size_t text_offset = output.size();
  output.append(content).push_back(static_cast<char>(type));
  EVP_CIPHER_CTX* const context = start_record({header.data(), header.size()}, /*is_sealing=*/true);
  std::array<char, kTlsTagSize> tag{};
  const bool is_sealed =
      transform_text(context, std::span(output).subspan(text_offset)) &&
      EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTlsTagSize, tag.data()) == 1;
  TICKARENA_ASSERT(is_sealed);
  output.append(tag.data(), tag.size());
}

std::optional<TlsContentType> TlsTrafficKey::open_record(ByteView record, Bytes& output) {
  TICKARENA_ASSERT(record.size() >= kTlsHeaderSize + kTlsTagSize);
  const size_t text_offset = output.size();
  output.append(record.substr(kTlsHeaderSize));
  const std::span text(&output[text_offset], record.size() - kTlsHeaderSize - kTlsTagSize);
  char* const tag = text.data() + text.size();
  EVP_CIPHER_CTX* const context = start_record(record, /*is_sealing=*/false);
  if (EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTlsTagSize, tag) != 1 ||
      !transform_text(context, text)) {
    ERR_clear_error();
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
