#pragma once

#include <jwt.h>

#include <string>
#include <string_view>
#include <vector>

#include "base/error.hpp"

namespace tickarena {

inline constexpr size_t kSecretKeyBytesMin = 32;

/// A key verifies tokens of its own algorithm only, whatever a token's header claims.
struct TokenKey {
  jwt_alg_t algorithm = JWT_ALG_HS256;
  /// The secret for HS256, otherwise a public key as PEM text.
  std::string text;
};

/// `secret_keys` has one HS256 key per line, and at least one. `public_keys` has any number of PEM
/// public keys: RSA of at least 2,048 bits for RS256, or P-256 for ES256. Secrets come first.
[[nodiscard]] Result<std::vector<TokenKey>> parse_token_keys(std::string_view secret_keys,
                                                             std::string_view public_keys);

}  // namespace tickarena
