#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>

namespace tickarena {

/// The lowest limits on a control group and its ancestors, in version 1 or 2 of the kernel's
/// interface. They are read once.
class ControlGroup {
 public:
  /// `membership_path` has the format of /proc/self/cgroup.
  ControlGroup(const std::filesystem::path& membership_path,
               const std::filesystem::path& mount_directory);

  /// In cores; infinite without a quota.
  [[nodiscard]] double get_cpu_quota() const { return cpu_quota_; }
  /// Returns 0 without a limit.
  [[nodiscard]] uint32_t get_memory_limit_mib() const {
    return memory_statistics_path_.empty() ? 0 : static_cast<uint32_t>(memory_limit_bytes_ >> 20);
  }
  /// Returns the share of the memory limit that anonymous pages take, or 0 without a limit. The
  /// page cache is excluded, because it fills any limit and the kernel reclaims it.
  [[nodiscard]] double measure_memory_utilization() const;

 private:
  void read_limits(const std::filesystem::path& directory);

  double cpu_quota_ = std::numeric_limits<double>::infinity();
  /// Version 1 shows the absence of a limit as a value near 2^63.
  uint64_t memory_limit_bytes_ = uint64_t{1} << 62;
  /// Of the group that has the memory limit, or empty.
  std::filesystem::path memory_statistics_path_;
};

}  // namespace tickarena
