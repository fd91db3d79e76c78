#include "dst/disk_damage.hpp"

#include <spdlog/spdlog.h>

namespace tickarena::dst {
namespace {

std::optional<Bytes> read_file(const SimulatedNode& node, const std::string& path) {
  const auto file = node.machine->get_disk().open_file(path, OpenMode::kExisting);
  return file ? std::optional((*file)->read(0, Bytes::npos).value()) : std::nullopt;
}

}  // namespace

bool DiskDamageBudget::begin_fault(SimulatedNode& node) {
  const size_t damaged_count_max = cluster_.get_shape().replication_factor / 2;
  if (!damages_.contains(node.config.node_id) && damages_.size() >= damaged_count_max) {
    return false;
  }
  Damage& damage = damages_[node.config.node_id];
  damage.node = &node;
  ++damage.active_fault_count;
  return true;
}

void DiskDamageBudget::end_fault(const SimulatedNode& node) {
  --damages_.at(node.config.node_id).active_fault_count;
}

void DiskDamageBudget::watch_file(const SimulatedNode& node, const std::string& path) {
  damages_.at(node.config.node_id).damaged_files[path] = read_file(node, path).value();
}

void DiskDamageBudget::update() {
  std::erase_if(damages_, [&](const auto& entry) {
    const Damage& damage = entry.second;
    if (damage.active_fault_count > 0 || cluster_.find_recovery_obstacle(*damage.node)) {
      return false;
    }
    for (const auto& [path, content] : damage.damaged_files) {
      if (read_file(*damage.node, path) == content) {
        return false;
      }
    }
    spdlog::info("FAULT the disk of {} is repaired", damage.node->machine->get_host());
    return true;
  });
}

}  // namespace tickarena::dst
