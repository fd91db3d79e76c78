#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace tickarena {

inline constexpr size_t kSecretKeyBytesMin = 32;

inline constexpr std::string_view kSecretKeyAlgorithm = "HS256";

/// A key verifies tokens of its own algorithm only, whatever a token's header claims.
struct TokenKey {
  /// The name in RFC 7518.
  std::string_view algorithm = kSecretKeyAlgorithm;
  /// The secret for HS256, otherwise a public key in DER, which is the same in any file layout.
  std::string text;
  /// Null for a secret.
  std::shared_ptr<EVP_PKEY> public_key;
};

/// `secret_keys` has one HS256 key per line, and at least one. `public_keys` has any number of PEM
/// public keys: RSA of at least 2,048 bits for RS256, or P-256 for ES256. Secrets come first.
[[nodiscard]] Result<std::vector<TokenKey>> parse_token_keys(std::string_view secret_keys,
                                                             std::string_view public_keys);
/// Parses either of those files.
[[nodiscard]] Result<std::vector<TokenKey>> parse_key_file(std::string_view text);

/// Identifies `key`, and reveals nothing of a secret.
[[nodiscard]] uint64_t compute_fingerprint(const TokenKey& key);

/// Returns the HS256 signature of `input`.
[[nodiscard]] Bytes compute_signature(const TokenKey& secret_key, ByteView input);
[[nodiscard]] bool verify_signature(const TokenKey& key, ByteView input, ByteView signature);

}  // namespace tickarena
