#pragma once

#include <openssl/err.h>

#include <memory>
#include <string>
#include <system_error>

namespace tickarena {

template <auto kFree>
struct OpenSslDeleter {
  void operator()(auto* object) const { kFree(object); }
};

template <typename Object, auto kFree>
using OpenSslPointer = std::unique_ptr<Object, OpenSslDeleter<kFree>>;

/// Describes the oldest OpenSSL error of this thread, and clears them all.
inline std::string take_openssl_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) {
    return std::generic_category().message(ERR_GET_REASON(code));
  }
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown error";
}

}  // namespace tickarena
