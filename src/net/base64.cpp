#include "net/base64.hpp"

#include <openssl/evp.h>

#include <algorithm>

namespace tickarena {

std::string encode_base64(ByteView bytes) {
  std::string text(4 * ((bytes.size() + 2) / 3), '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                  reinterpret_cast<const unsigned char*>(bytes.data()),
                  static_cast<int>(bytes.size()));
  return text;
}

std::optional<Bytes> decode_base64(std::string_view text) {
  if (text.size() % 4 != 0) {
    return std::nullopt;
  }
  Bytes bytes(text.size() / 4 * 3, '\0');
  if (EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                      reinterpret_cast<const unsigned char*>(text.data()),
                      static_cast<int>(text.size())) < 0) {
    return std::nullopt;
  }
  // OpenSSL decodes padding as zero bytes, and tolerates white space and misplaced padding.
  bytes.resize(bytes.size() - (text.ends_with('=') ? 1 : 0) - (text.ends_with("==") ? 1 : 0));
  return encode_base64(bytes) == text ? std::optional(std::move(bytes)) : std::nullopt;
}

std::string encode_base64_url(ByteView bytes) {
  std::string text = encode_base64(bytes);
  std::ranges::replace(text, '+', '-');
  std::ranges::replace(text, '/', '_');
  std::erase(text, '=');
  return text;
}

std::optional<Bytes> decode_base64_url(std::string text) {
  std::ranges::replace(text, '-', '+');
  std::ranges::replace(text, '_', '/');
  text.resize((text.size() + 3) / 4 * 4, '=');
  return decode_base64(text);
}

}  // namespace tickarena
