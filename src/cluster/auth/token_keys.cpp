#include "cluster/auth/token_keys.hpp"

#include <openssl/ec.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/pem.h>

#include <array>
#include <memory>

#include "base/assert.hpp"
#include "base/hash.hpp"

namespace tickarena {
namespace {

/// Each key is tried on a token that no earlier key verifies, so this bounds the cost of a forgery.
constexpr size_t kKeyCountMax = 8;
constexpr int kRsaBitCountMin = 2048;
constexpr std::string_view kWhitespace = " \t\r\n";
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::string_view kPemPrefix = "-----BEGIN ";
constexpr std::string_view kEcdsaAlgorithm = "ES256";

const unsigned char* get_unsigned_data(ByteView bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

/// Converts the two concatenated integers of RFC 7518 to DER. Returns nothing for another size.
Bytes encode_ecdsa_signature(ByteView signature) {
  constexpr size_t kIntegerBytes = 32;
  if (signature.size() != 2 * kIntegerBytes) {
    return {};
  }
  const std::unique_ptr<ECDSA_SIG, decltype(&ECDSA_SIG_free)> integers(ECDSA_SIG_new(),
                                                                       ECDSA_SIG_free);
  ECDSA_SIG_set0(integers.get(), BN_bin2bn(get_unsigned_data(signature), kIntegerBytes, nullptr),
                 BN_bin2bn(get_unsigned_data(signature) + kIntegerBytes, kIntegerBytes, nullptr));
  Bytes encoded(i2d_ECDSA_SIG(integers.get(), nullptr), '\0');
  auto* output = reinterpret_cast<unsigned char*>(encoded.data());
  i2d_ECDSA_SIG(integers.get(), &output);
  return encoded;
}

Bytes encode_public_key(const EVP_PKEY& key) {
  Bytes encoded(i2d_PUBKEY(&key, nullptr), '\0');
  auto* output = reinterpret_cast<unsigned char*>(encoded.data());
  i2d_PUBKEY(&key, &output);
  return encoded;
}

Result<TokenKey> parse_public_key(std::string_view text) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(
      BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free);
  const std::shared_ptr<EVP_PKEY> key(
      text.starts_with("-----BEGIN PUBLIC KEY-----")
          ? PEM_read_bio_PUBKEY(input.get(), nullptr, nullptr, nullptr)
          : nullptr,
      EVP_PKEY_free);
  std::array<char, 32> group{};
  if (key != nullptr) {
    EVP_PKEY_get_group_name(key.get(), group.data(), group.size(), nullptr);
  }
  ERR_clear_error();
  if (std::string_view(group.data()) == "prime256v1") {
    return TokenKey{kEcdsaAlgorithm, encode_public_key(*key), key};
  }
  if (key != nullptr && EVP_PKEY_is_a(key.get(), "RSA") == 1 &&
      EVP_PKEY_get_bits(key.get()) >= kRsaBitCountMin) {
    return TokenKey{"RS256", encode_public_key(*key), key};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "a token public key is not a PEM \"PUBLIC KEY\" of type P-256, or RSA with at "
                    "least {} bits",
                    kRsaBitCountMin);
}

/// Removes leading whitespace from `text`. Returns false if nothing remains.
bool skip_whitespace(std::string_view& text) {
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(kWhitespace)));
  return !text.empty();
}

/// Returns whether the trimmed `line` is a comment. Fails if it could also be, or contain, a key:
/// a comment can be guessed, so it must never verify tokens. The message omits the secret text.
Result<bool> is_comment_line(std::string_view line) {
  const bool has_whitespace = line.find_first_of(kWhitespace) != std::string_view::npos;
  if ((line.starts_with('#') || line.starts_with(';') || line.starts_with("//")) &&
      (has_whitespace || line.size() < kSecretKeyBytesMin)) {
    return true;
  }
  if (line.starts_with('#') || line.find(" #") != std::string_view::npos ||
      line.find("\t#") != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a line of the token key file could be a key or a comment; put a comment on "
                      "its own line, after \"# \"");
  }
  return false;
}

Result<std::vector<TokenKey>> parse_secret_keys(std::string_view text) {
  if (text.find(kPemPrefix) != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument, "the token key is PEM text, not a secret");
  }
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the token key file is UTF-16; save it as UTF-8");
  }
  std::vector<TokenKey> keys;
  while (skip_whitespace(text) || keys.empty()) {
    // Concatenating files can put the mark at the start of any line.
    if (text.starts_with(kByteOrderMark)) {
      text.remove_prefix(kByteOrderMark.size());
      continue;
    }
    std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(line.size());
    line = line.substr(0, line.find_last_not_of(kWhitespace) + 1);
    const Result<bool> is_comment = is_comment_line(line);
    TICKARENA_RETURN_IF_ERROR(is_comment);
    if (*is_comment) {
      continue;
    }
    if (line.size() < kSecretKeyBytesMin) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the token key has size={}; the minimum is {} bytes", line.size(),
                        kSecretKeyBytesMin);
    }
    keys.push_back({kSecretKeyAlgorithm, std::string(line)});
  }
  return keys;
}

Result<void> add_public_keys(std::string_view text, std::vector<TokenKey>& keys) {
  while (skip_whitespace(text)) {
    const std::string_view block = text.substr(0, text.find(kPemPrefix, 1));
    text.remove_prefix(block.size());
    Result<TokenKey> key = parse_public_key(block);
    TICKARENA_RETURN_IF_ERROR(key);
    keys.push_back(std::move(*key));
  }
  return {};
}

bool has_secret_signature(const TokenKey& secret_key, ByteView input, ByteView signature) {
  const Bytes expected = compute_signature(secret_key, input);
  return signature.size() == expected.size() &&
         CRYPTO_memcmp(signature.data(), expected.data(), expected.size()) == 0;
}

}  // namespace

Result<std::vector<TokenKey>> parse_token_keys(std::string_view secret_keys,
                                               std::string_view public_keys) {
  Result<std::vector<TokenKey>> secrets = parse_secret_keys(secret_keys);
  TICKARENA_RETURN_IF_ERROR(secrets);
  std::vector<TokenKey> keys = std::move(*secrets);
  TICKARENA_RETURN_IF_ERROR(add_public_keys(public_keys, keys));
  if (keys.size() > kKeyCountMax) {
    return make_error(ErrorCode::kInvalidArgument, "token key_count={} exceeds the maximum of {}",
                      keys.size(), kKeyCountMax);
  }
  return keys;
}

Result<std::vector<TokenKey>> parse_key_file(std::string_view text) {
  if (text.find(kPemPrefix) == std::string_view::npos) {
    return parse_secret_keys(text);
  }
  std::vector<TokenKey> keys;
  TICKARENA_RETURN_IF_ERROR(add_public_keys(text, keys));
  return keys;
}

uint64_t compute_fingerprint(const TokenKey& key) {
  return hash_bytes(key.public_key == nullptr ? compute_signature(key, "fingerprint") : key.text);
}

Bytes compute_signature(const TokenKey& secret_key, ByteView input) {
  Bytes signature(SHA256_DIGEST_LENGTH, '\0');
  const unsigned char* result =
      HMAC(EVP_sha256(), secret_key.text.data(), static_cast<int>(secret_key.text.size()),
           get_unsigned_data(input), input.size(),
           reinterpret_cast<unsigned char*>(signature.data()), nullptr);
  TICKARENA_ASSERT(result != nullptr);
  return signature;
}

bool verify_signature(const TokenKey& key, ByteView input, ByteView signature) {
  if (key.public_key == nullptr) {
    // Releases before 0.3.0 signed with a file's byte order mark as part of its first key.
    return has_secret_signature(key, input, signature) ||
           has_secret_signature({.text = std::string(kByteOrderMark) + key.text}, input, signature);
  }
  const Bytes encoded =
      key.algorithm == kEcdsaAlgorithm ? encode_ecdsa_signature(signature) : Bytes(signature);
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(),
                                                                        EVP_MD_CTX_free);
  const bool is_valid = EVP_DigestVerifyInit(context.get(), nullptr, EVP_sha256(), nullptr,
                                             key.public_key.get()) == 1 &&
                        EVP_DigestVerify(context.get(), get_unsigned_data(encoded), encoded.size(),
                                         get_unsigned_data(input), input.size()) == 1;
  // A stale entry in this thread's error queue would be blamed on the next TLS connection.
  ERR_clear_error();
  return is_valid;
}

}  // namespace tickarena
