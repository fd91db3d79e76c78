#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

#include "base/hash.hpp"

namespace tickarena {

/// Returns what identifies the request that first created an arena. A restored arena's
/// `idempotency_key` ends with it, so it is the same after any number of restores.
[[nodiscard]] inline std::string get_original_creation_key(std::string_view idempotency_key) {
  for (const std::string_view prefix : {"request-", "import-", "origin-"}) {
    if (const size_t index = idempotency_key.find(prefix); index != std::string_view::npos) {
      return std::string(idempotency_key.substr(index));
    }
  }
  return fmt::format("origin-{:016x}", hash_bytes(idempotency_key));
}

/// Returns pb::OwnerEntry::key_hash.
[[nodiscard]] inline uint64_t hash_creation_key(std::string_view idempotency_key) {
  return hash_bytes(get_original_creation_key(idempotency_key));
}

}  // namespace tickarena
