#include "cluster/token_keys.hpp"

#include <openssl/err.h>
#include <openssl/pem.h>

#include <array>
#include <memory>

namespace tickarena {
namespace {

/// Each key is tried on a token that no earlier key verifies, so this bounds the cost of a forgery.
constexpr size_t kKeyCountMax = 8;
constexpr int kRsaBitCountMin = 2048;
constexpr std::string_view kWhitespace = " \t\r\n";
constexpr std::string_view kPemPrefix = "-----BEGIN ";

Result<TokenKey> parse_public_key(std::string_view text) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(
      BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free);
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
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
    return TokenKey{JWT_ALG_ES256, std::string(text)};
  }
  if (key != nullptr && EVP_PKEY_is_a(key.get(), "RSA") == 1 &&
      EVP_PKEY_get_bits(key.get()) >= kRsaBitCountMin) {
    return TokenKey{JWT_ALG_RS256, std::string(text)};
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

}  // namespace

Result<std::vector<TokenKey>> parse_token_keys(std::string_view secret_keys,
                                               std::string_view public_keys) {
  std::vector<TokenKey> keys;
  if (secret_keys.find(kPemPrefix) != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument, "the token key is PEM text, not a secret");
  }
  while (skip_whitespace(secret_keys) || keys.empty()) {
    std::string_view line = secret_keys.substr(0, secret_keys.find('\n'));
    secret_keys.remove_prefix(line.size());
    line = line.substr(0, line.find_last_not_of(kWhitespace) + 1);
    if (line.size() < kSecretKeyBytesMin) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the token key has size={}; the minimum is {} bytes", line.size(),
                        kSecretKeyBytesMin);
    }
    keys.push_back({JWT_ALG_HS256, std::string(line)});
  }
  while (skip_whitespace(public_keys)) {
    const std::string_view block = public_keys.substr(0, public_keys.find(kPemPrefix, 1));
    public_keys.remove_prefix(block.size());
    Result<TokenKey> key = parse_public_key(block);
    TICKARENA_RETURN_IF_ERROR(key);
    keys.push_back(std::move(*key));
  }
  if (keys.size() > kKeyCountMax) {
    return make_error(ErrorCode::kInvalidArgument, "token key_count={} exceeds the maximum of {}",
                      keys.size(), kKeyCountMax);
  }
  return keys;
}

}  // namespace tickarena
