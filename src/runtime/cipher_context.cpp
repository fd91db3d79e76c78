#include "runtime/cipher_context.hpp"

#include <openssl/core_names.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <array>

#include "base/assert.hpp"

namespace tickarena {
namespace {

const OSSL_DISPATCH* find_implementation(const OSSL_ALGORITHM* algorithm,
                                         const EVP_CIPHER* cipher) {
  for (;; ++algorithm) {
    TICKARENA_ASSERT(algorithm != nullptr && algorithm->algorithm_names != nullptr);
    const std::string names = algorithm->algorithm_names;
    if (EVP_CIPHER_is_a(cipher, names.substr(0, names.find(':')).c_str()) == 1) {
      return algorithm->implementation;
    }
  }
}

const OSSL_DISPATCH* find_function(const OSSL_DISPATCH* function, int function_id) {
  for (; function->function_id != function_id; ++function) {
    TICKARENA_ASSERT(function->function_id != 0);
  }
  return function;
}

std::array<OSSL_PARAM, 2> make_tag_parameters(std::span<char> tag) {
  return {{OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, tag.data(), tag.size()),
           OSSL_PARAM_END}};
}

}  // namespace

CipherContext::CipherContext(const char* name) : cipher_(EVP_CIPHER_fetch(nullptr, name, nullptr)) {
  TICKARENA_ASSERT(cipher_ != nullptr);
  const OSSL_PROVIDER* provider = EVP_CIPHER_get0_provider(cipher_.get());
  int forbids_caching = 0;
  const OSSL_ALGORITHM* algorithms =
      OSSL_PROVIDER_query_operation(provider, OSSL_OP_CIPHER, &forbids_caching);
  const OSSL_DISPATCH* functions = find_implementation(algorithms, cipher_.get());
  const auto find = [&](int function_id) { return find_function(functions, function_id); };
  start_encryption_ = OSSL_FUNC_cipher_encrypt_init(find(OSSL_FUNC_CIPHER_ENCRYPT_INIT));
  start_decryption_ = OSSL_FUNC_cipher_decrypt_init(find(OSSL_FUNC_CIPHER_DECRYPT_INIT));
  update_ = OSSL_FUNC_cipher_update(find(OSSL_FUNC_CIPHER_UPDATE));
  finish_ = OSSL_FUNC_cipher_final(find(OSSL_FUNC_CIPHER_FINAL));
  get_parameters_ = OSSL_FUNC_cipher_get_ctx_params(find(OSSL_FUNC_CIPHER_GET_CTX_PARAMS));
  free_ = OSSL_FUNC_cipher_freectx(find(OSSL_FUNC_CIPHER_FREECTX));
  state_ = OSSL_FUNC_cipher_newctx(find(OSSL_FUNC_CIPHER_NEWCTX))(
      OSSL_PROVIDER_get0_provider_ctx(provider));
  TICKARENA_ASSERT(state_ != nullptr);
  OSSL_PROVIDER_unquery_operation(provider, OSSL_OP_CIPHER, algorithms);
}

void CipherContext::seal_text(Key key, Nonce nonce, ByteView header, std::span<char> text,
                              std::span<char, kTagSize> tag) {
  const bool is_sealed = start_encryption_(state_, key.empty() ? nullptr : key.data(), key.size(),
                                           nonce.data(), nonce.size(), nullptr) == 1 &&
                         transform_text(header, text) &&
                         get_parameters_(state_, make_tag_parameters(tag).data()) == 1;
  TICKARENA_ASSERT(is_sealed);
}

bool CipherContext::open_text(Key key, Nonce nonce, ByteView header, std::span<char> text,
                              std::span<char, kTagSize> tag) {
  const int status = start_decryption_(state_, key.data(), key.size(), nonce.data(), nonce.size(),
                                       make_tag_parameters(tag).data());
  TICKARENA_ASSERT_EQ(status, 1);
  if (!transform_text(header, text)) {
    ERR_clear_error();
    return false;
  }
  return true;
}

bool CipherContext::transform_text(ByteView header, std::span<char> text) {
  auto* const data = reinterpret_cast<unsigned char*>(text.data());
  size_t size = 0;
  // Input without an output is only authenticated.
  return update_(state_, nullptr, &size, header.size(),
                 reinterpret_cast<const unsigned char*>(header.data()), header.size()) == 1 &&
         update_(state_, data, &size, text.size(), data, text.size()) == 1 &&
         finish_(state_, data + text.size(), &size, 0) == 1;
}

}  // namespace tickarena
