#pragma once

#include <span>
#include <vector>

#include "base/bytes.hpp"

namespace tickarena::view {

/// A view also keeps the extensions whose ids it does not know.
enum class ExtensionId : uint8_t {
  kStepClock = 1,
  /// One byte while students may only drive.
  kDriveOnly = 5,
  kMotors = 6,
};

/// A frame or snapshot with a larger extension is corrupt.
inline constexpr size_t kExtensionSizeMax = 65'536;

struct Extension {
  ExtensionId id{};
  /// Empty is the same as absent.
  Bytes data;

  bool operator==(const Extension&) const = default;
};

/// The parts of a view that its view hash does not cover, so that a decoder may ignore them. They
/// have a hash of their own, and travel in a trailer behind the range-coded bytes.
class ExtensionSet {
 public:
  /// Returns no bytes for an absent extension. The result is valid until the set changes.
  [[nodiscard]] ByteView get_data(ExtensionId id) const;
  /// Applies `extensions`, and returns the trailer of a frame: empty if none of them was a change.
  Bytes assign(std::span<const Extension> extensions);
  /// Returns the trailer of a snapshot.
  [[nodiscard]] Bytes save_trailer() const;
  /// Returns false if `trailer` is malformed, or if the result does not match its hash.
  [[nodiscard]] bool apply_trailer(ByteView trailer);
  /// Recomputes the hash, and returns whether it still matches.
  [[nodiscard]] bool is_intact() const;
  [[nodiscard]] uint64_t get_hash() const { return hash_; }

 private:
  void set_data(ExtensionId id, ByteView data);

  /// In ascending order of id, without empty ones.
  std::vector<Extension> extensions_;
  uint64_t hash_ = 0;
};

}  // namespace tickarena::view
