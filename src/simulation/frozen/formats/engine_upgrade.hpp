#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "base/ids.hpp"
#include "simulation/frozen/formats/engine_version.hpp"

/// The logged command that changes an arena's engine version. The sequencer appends it to a tick as
/// participant 0, and it takes effect before that tick's other commands. It is not a Command, so
/// gateways refuse it from clients.
namespace tickarena::frozen::world {

inline constexpr uint8_t kEngineUpgradeType = 255;

[[nodiscard]] inline Bytes encode_engine_upgrade(physics::EngineVersion version) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write(kEngineUpgradeType);
  writer.write(version);
  return bytes;
}

/// Returns the target version, which may be unsupported, or nothing for any other command.
[[nodiscard]] inline std::optional<physics::EngineVersion> decode_engine_upgrade(
    ParticipantId sender, ByteView data) {
  if (sender.value != 0) {
    return std::nullopt;
  }
  ByteReader reader(data);
  const auto type = reader.read<uint8_t>();
  const auto version = reader.read<physics::EngineVersion>();
  return type == kEngineUpgradeType && reader.is_complete() ? std::optional(version) : std::nullopt;
}

/// Returns kUnsupportedVersion if the command is an upgrade to a version that this build lacks.
[[nodiscard]] inline Result<void> validate_engine_upgrade(ParticipantId sender, ByteView data) {
  const std::optional<physics::EngineVersion> version = decode_engine_upgrade(sender, data);
  return version ? physics::validate_engine_version(*version) : Result<void>();
}

}  // namespace tickarena::frozen::world
