#pragma once

#include <map>

#include "dst/simulated_cluster.hpp"

namespace tickarena::dst {

/// Keeps a run within the fault assumption of docs/log.md: at any time, only a minority of a
/// partition's members have a disk that is old, empty or damaged and not yet repaired.
class DiskDamageBudget {
 public:
  explicit DiskDamageBudget(SimulatedCluster& cluster) : cluster_(cluster) {}

  /// Returns false if damage to the disk of `node` would exceed the assumption. Otherwise the disk
  /// counts as damaged until end_fault() is called and the node has recovered.
  [[nodiscard]] bool begin_fault(SimulatedNode& node);
  void end_fault(const SimulatedNode& node);
  /// Also counts the disk as damaged while the file at `path` keeps its present content.
  void watch_file(const SimulatedNode& node, const std::string& path);

  /// Releases the disks that are repaired.
  void update();

 private:
  struct Damage {
    SimulatedNode* node = nullptr;
    int active_fault_count = 0;
    DiskImage damaged_files;
  };

  SimulatedCluster& cluster_;
  std::map<NodeId, Damage> damages_;
};

}  // namespace tickarena::dst
