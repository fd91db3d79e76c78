#pragma once

#include <map>

#include "dst/record.hpp"
#include "dst/simulated_cluster.hpp"

namespace tickarena::dst {

enum class DiskFault : uint8_t {
  kWipe,
  /// Restores the image of the last save_image().
  kOldImage,
  /// Moves the node back to the host that move_to_new_host() left, with that host's disk and
  /// memory.
  kFormerHost,
  /// Holds longer logs of another cluster history, with the same partitions and members.
  kForeignImage,
  kCorruptPartitionFiles,
  kCorruptLogFile,
  kMissingLogFile,
  kCorruptBlobs,
  kMissingBlobs,
};

/// Damages disks within the assumption of docs/guarantees.md: at any time, fewer sequencers than a
/// majority of the replication factor have a disk that is empty, old or damaged and not yet
/// repaired. A disk is repaired as soon as its node's /readyz says so.
class DiskDamage {
 public:
  DiskDamage(SimulatedCluster& cluster, Random& random) : cluster_(cluster), random_(random) {}

  /// Returns false if damage to the disk of `node` would exceed the assumption. Otherwise the disk
  /// counts as damaged until end_fault() is called, with `node` stopped, and it is then repaired.
  [[nodiscard]] bool begin_fault(SimulatedNode& node);
  void end_fault(const SimulatedNode& node);
  /// `node` must be stopped. Without begin_fault(), the damage is outside the assumption.
  void apply_fault(const SimulatedNode& node, DiskFault fault);
  /// Flips a bit in, or removes, the file at `path`.
  void damage_file(const SimulatedNode& node, const std::string& path, bool removes_file);
  void save_image(const SimulatedNode& node);
  /// Moves the stopped `node` to a new host with a copy of its disk, which is no damage.
  void move_to_new_host(const SimulatedNode& node);

  void release_repaired_disks();
  /// "repaired": no member was ready with a corrupt copy of an irreplaceable blob that its
  /// partition still stores. Call it on a recovered cluster.
  [[nodiscard]] std::optional<Violation> check_repairs() const;

 private:
  struct CorruptCheckpoint {
    const SimulatedNode* node = nullptr;
    std::string path;
    Bytes content;
  };

  struct Damage {
    SimulatedNode* node = nullptr;
    int active_fault_count = 0;
    DiskImage corrupt_blobs;
  };

  struct Host {
    DiskImage image;
    Bytes runtime_memory;
  };

  SimulatedCluster& cluster_;
  Random& random_;

  std::map<NodeId, Damage> damages_;
  std::map<NodeId, DiskImage> old_images_;
  std::map<NodeId, Host> former_hosts_;
  /// The path of each blob that was corrupt on a ready member, with that member's host.
  std::map<std::string, std::string> unrepaired_blobs_;
  /// These must be repaired or deleted by the end of the run.
  std::vector<CorruptCheckpoint> corrupt_checkpoints_;
};

/// Returns the paths on the disk of `node` that start with `directory` and contain `name_part`.
[[nodiscard]] std::vector<std::string> list_files(const SimulatedNode& node,
                                                  std::string_view directory,
                                                  std::string_view name_part = "");

}  // namespace tickarena::dst
