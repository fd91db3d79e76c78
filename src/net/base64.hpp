#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.hpp"

/// Base64 with the standard alphabet and padding (RFC 4648).
namespace tickarena {

[[nodiscard]] std::string encode_base64(ByteView bytes);

/// Accepts only the exact output of encode_base64().
[[nodiscard]] std::optional<Bytes> decode_base64(std::string_view text);

/// The same with the URL alphabet and without padding. The decoder tolerates padding.
[[nodiscard]] std::string encode_base64_url(ByteView bytes);
[[nodiscard]] std::optional<Bytes> decode_base64_url(std::string text);

}  // namespace tickarena
