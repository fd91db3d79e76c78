#pragma once

#include <openssl/core_dispatch.h>
#include <openssl/evp.h>

#include <span>

#include "base/bytes.hpp"
#include "runtime/openssl_support.hpp"

namespace tickarena {

/// One AEAD of OpenSSL, called through its provider's functions. The EVP functions look up the
/// sizes of key and nonce by name for each record, which costs 40% (journal/router-data-path.md).
class CipherContext {
 public:
  static constexpr size_t kTagSize = 16;
  using Key = std::span<const unsigned char>;
  using Nonce = std::span<const unsigned char, 12>;

  /// Aborts if no provider has the cipher `name`.
  explicit CipherContext(const char* name);
  CipherContext(const CipherContext&) = delete;
  CipherContext& operator=(const CipherContext&) = delete;
  ~CipherContext() { free_(state_); }

  /// Encrypts `text` in place, authenticates it with `header`, and writes `tag`. An empty `key`
  /// stands for the previous one.
  void seal_text(Key key, Nonce nonce, ByteView header, std::span<char> text,
                 std::span<char, kTagSize> tag);
  /// Decrypts `text` in place. Returns false if `tag` does not match.
  [[nodiscard]] bool open_text(Key key, Nonce nonce, ByteView header, std::span<char> text,
                               std::span<char, kTagSize> tag);

 private:
  bool transform_text(ByteView header, std::span<char> text);

  /// Keeps the provider loaded.
  OpenSslPointer<EVP_CIPHER, EVP_CIPHER_free> cipher_;
  void* state_ = nullptr;
  OSSL_FUNC_cipher_encrypt_init_fn* start_encryption_ = nullptr;
  OSSL_FUNC_cipher_decrypt_init_fn* start_decryption_ = nullptr;
  OSSL_FUNC_cipher_update_fn* update_ = nullptr;
  OSSL_FUNC_cipher_final_fn* finish_ = nullptr;
  OSSL_FUNC_cipher_get_ctx_params_fn* get_parameters_ = nullptr;
  OSSL_FUNC_cipher_freectx_fn* free_ = nullptr;
};

}  // namespace tickarena
