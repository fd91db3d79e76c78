#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace tickarena {

/// Begins the message of every error that concerns the object store.
inline constexpr std::string_view kObjectStoreErrorPrefix = "object store: ";

[[nodiscard]] inline bool is_object_store_error(std::string_view message) {
  return message.starts_with(kObjectStoreErrorPrefix);
}

template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_store_error(ErrorCode code,
                                                     fmt::format_string<Arguments...> format,
                                                     Arguments&&... arguments) {
  return make_error(code, "{}{}", kObjectStoreErrorPrefix,
                    fmt::format(format, std::forward<Arguments>(arguments)...));
}

/// The bytes [offset, offset + size) of the object `key`. `size` is positive.
struct ObjectRange {
  std::string key;
  uint64_t offset = 0;
  uint64_t size = 0;

  auto operator<=>(const ObjectRange&) const = default;
};

/// One bucket. src/runtime/s3 implements it with the S3 protocol, and tests/support with a
/// simulation.
///
/// Each callback runs once, within a timeout, on the node's event loop and never from inside a
/// call. Every failure is kUnavailable, unless stated otherwise. A failed change may take effect.
class ObjectStore {
 public:
  using Callback = std::function<void(Result<void>)>;
  using ReadCallback = std::function<void(Result<Bytes>)>;

  virtual ~ObjectStore() = default;

  virtual void put_object(const std::string& key, std::shared_ptr<const Bytes> content,
                          Callback on_finished) = 0;
  /// Produces fewer bytes if the object ends early. Fails with kNotFound if the bucket states that
  /// it has no such object. An `is_urgent` read waits for no other kind of request.
  virtual void read_range(const ObjectRange& range, bool is_urgent, ReadCallback on_read) = 0;
  /// Also succeeds if the object does not exist.
  virtual void delete_object(const std::string& key, Callback on_finished) = 0;
};

}  // namespace tickarena
