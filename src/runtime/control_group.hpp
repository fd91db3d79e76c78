#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>

namespace tickarena {

/// The lowest limits on a control group, its ancestors and its host's memory, in version 1 or 2 of
/// the kernel's interface. They are read once.
class ControlGroup {
 public:
  /// `membership_path` has the format of /proc/self/cgroup, and `host_memory_path` that of
  /// /proc/meminfo.
  ControlGroup(const std::filesystem::path& membership_path,
               const std::filesystem::path& mount_directory,
               std::filesystem::path host_memory_path);

  /// In cores; infinite without a quota.
  [[nodiscard]] double get_cpu_quota() const { return cpu_quota_; }
  /// Identifies the group that has the quota among those of this host.
  [[nodiscard]] uint64_t get_cpu_group_id() const { return cpu_group_id_; }
  /// Returns 0 if the host's memory is unknown too.
  [[nodiscard]] uint32_t get_memory_limit_mib() const {
    return memory_limit_bytes_ == kUnlimitedBytes
               ? 0
               : static_cast<uint32_t>(memory_limit_bytes_ >> 20);
  }
  /// Identifies the group that has the memory limit among those of this host; 0 for the host.
  [[nodiscard]] uint64_t get_memory_group_id() const { return memory_group_id_; }
  /// Returns the share of the memory limit that anonymous pages take. The page cache is excluded,
  /// because it fills any limit and the kernel reclaims it.
  [[nodiscard]] double measure_memory_utilization() const;

 private:
  /// Version 1 shows the absence of a limit as a value near 2^63.
  static constexpr uint64_t kUnlimitedBytes = uint64_t{1} << 62;

  void read_limits(const std::filesystem::path& directory);

  double cpu_quota_ = std::numeric_limits<double>::infinity();
  uint64_t cpu_group_id_ = 0;
  uint64_t memory_limit_bytes_ = kUnlimitedBytes;
  uint64_t memory_group_id_ = 0;
  /// Of the group or host that has the memory limit.
  std::filesystem::path memory_statistics_path_;
};

}  // namespace tickarena
