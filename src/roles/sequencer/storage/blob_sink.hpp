#pragma once

#include <set>
#include <string>

#include "base/bytes.hpp"
#include "base/ids.hpp"

namespace tickarena {

/// Receives the changes that applied entries make to a partition's blobs.
class BlobSink {
 public:
  virtual ~BlobSink() = default;

  /// Compresses and stores a blob.
  virtual void write(const std::string& name, Bytes content) = 0;
  /// As write(), for content that is a zstd frame already.
  virtual void write_frame(const std::string& name, Bytes frame) = 0;
  /// The state refers to a blob whose content no entry has.
  virtual void require(const std::string& name) = 0;
  virtual void remove(const std::string& name) = 0;
  /// Removes all blobs of a deleted arena, without knowing their names.
  virtual void remove_arena(ArenaId arena_id) = 0;

  /// Returns the irreplaceable blobs that no member has.
  [[nodiscard]] virtual const std::set<std::string>& get_lost_names() const = 0;
};

}  // namespace tickarena
