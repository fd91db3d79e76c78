#pragma once

#include <set>
#include <string>

#include "base/error.hpp"

namespace tickarena {

/// Returns the id that names this store in the keys of its objects.
[[nodiscard]] std::string compute_store_id(const std::string& endpoint, const std::string& bucket);

/// Tells a lost object from one that another store has, by the store id in its key.
class StoreIds {
 public:
  explicit StoreIds(std::string configured_id) : configured_id_(std::move(configured_id)) {}

  /// Returns the text that names the configured store in a key, where a '/' must follow it.
  [[nodiscard]] std::string format_key_tag() const;
  /// The configured store has returned the object `key`.
  void record_read(const std::string& key);
  /// False if the object `key` may be in another store than the configured one.
  [[nodiscard]] bool is_confirmed(const std::string& key) const;
  /// For an object that the configured store lacks. Fails with kUnavailable if another may have it.
  [[nodiscard]] Result<void> confirm_loss(const std::string& key) const;

 private:
  std::string configured_id_;
  /// The ids whose absent objects are lost: the configured one, and those of which the store has
  /// returned an object, as after a change of its address. Keys of release 0.4.0 have the empty id.
  std::set<std::string> confirmed_ids_{configured_id_};
};

}  // namespace tickarena
