#include "base/store_ids.hpp"

#include "base/hash.hpp"
#include "base/object_store.hpp"

namespace tickarena {
namespace {

/// Precedes the store id, and occurs nowhere else in a key.
constexpr char kStoreIdSeparator = '.';

/// Returns an empty string for a key without a store id.
std::string parse_store_id(const std::string& key) {
  const size_t index = key.find(kStoreIdSeparator);
  return index == std::string::npos ? "" : key.substr(index + 1, key.find('/', index) - index - 1);
}

}  // namespace

std::string compute_store_id(const std::string& endpoint, const std::string& bucket) {
  return fmt::format("{:016x}", hash_bytes(endpoint + "/" + bucket));
}

std::string StoreIds::format_key_tag() const {
  return configured_id_.empty() ? "" : kStoreIdSeparator + configured_id_;
}

void StoreIds::record_read(const std::string& key) {
  confirmed_ids_.insert(parse_store_id(key));
}

bool StoreIds::is_confirmed(const std::string& key) const {
  return confirmed_ids_.contains(parse_store_id(key));
}

Result<void> StoreIds::confirm_loss(const std::string& key) const {
  if (is_confirmed(key)) {
    return {};
  }
  return make_store_error(ErrorCode::kUnavailable,
                          "{} {} uploaded to another endpoint or bucket, and this one lacks it; "
                          "compare the sequencers' [object_store] tables",
                          key, parse_store_id(key).empty() ? "may have been" : "was");
}

}  // namespace tickarena
