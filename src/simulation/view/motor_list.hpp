#pragma once

#include <span>
#include <vector>

#include "base/ids.hpp"
#include "simulation/view/extensions.hpp"

/// The extension that lists the joints with a motor, each as its distance from the previous id.
namespace tickarena::view {

/// `joint_ids` must ascend.
[[nodiscard]] inline Extension encode_motor_list(std::span<const JointId> joint_ids) {
  Extension extension{ExtensionId::kMotors, {}};
  ByteWriter writer(extension.data);
  JointId previous_id;
  for (const JointId joint_id : joint_ids) {
    writer.write_varint(joint_id.value - previous_id.value);
    previous_id = joint_id;
  }
  return extension;
}

/// The result ascends, also for malformed `data`.
[[nodiscard]] inline std::vector<JointId> decode_motor_list(ByteView data) {
  std::vector<JointId> joint_ids;
  ByteReader reader(data);
  for (JointId joint_id; !reader.is_complete();) {
    const uint64_t distance = reader.read_varint();
    if (reader.has_failed() || distance > UINT32_MAX - joint_id.value) {
      break;
    }
    joint_id.value += static_cast<uint32_t>(distance);
    joint_ids.push_back(joint_id);
  }
  return joint_ids;
}

}  // namespace tickarena::view
