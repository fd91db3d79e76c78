#include "runtime/control_group.hpp"

#include <algorithm>
#include <fstream>
#include <string>

namespace tickarena {
namespace {

/// Returns false if the file is absent or does not start with numbers, as with "max".
template <typename... Numbers>
bool read_numbers(const std::filesystem::path& path, Numbers&... numbers) {
  std::ifstream file(path);
  return static_cast<bool>((file >> ... >> numbers));
}

}  // namespace

ControlGroup::ControlGroup(const std::filesystem::path& membership_path,
                           const std::filesystem::path& mount_directory) {
  std::ifstream membership(membership_path);
  for (std::string hierarchy_id, controllers, group; std::getline(membership, hierarchy_id, ':') &&
                                                     std::getline(membership, controllers, ':') &&
                                                     std::getline(membership, group);) {
    std::filesystem::path directory = mount_directory / controllers;
    read_limits(directory);
    for (const std::filesystem::path& name : std::filesystem::path(group).relative_path()) {
      read_limits(directory /= name);
    }
  }
}

void ControlGroup::read_limits(const std::filesystem::path& directory) {
  double quota_us = 0;
  double period_us = 0;
  if (read_numbers(directory / "cpu.max", quota_us, period_us) ||
      (read_numbers(directory / "cpu.cfs_quota_us", quota_us) && quota_us > 0 &&
       read_numbers(directory / "cpu.cfs_period_us", period_us))) {
    cpu_quota_ = std::min(cpu_quota_, quota_us / period_us);
  }
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    if (uint64_t limit_bytes = 0;
        read_numbers(directory / name, limit_bytes) && limit_bytes < memory_limit_bytes_) {
      memory_limit_bytes_ = limit_bytes;
      memory_statistics_path_ = directory / "memory.stat";
    }
  }
}

double ControlGroup::measure_memory_utilization() const {
  if (memory_statistics_path_.empty()) {
    return 0;
  }
  std::ifstream statistics(memory_statistics_path_);
  std::string key;
  double used_bytes = 0;
  for (double size_bytes = 0; statistics >> key >> size_bytes;) {
    if (key == "anon" || key == "sock" || key == "total_rss") {
      used_bytes += size_bytes;
    }
  }
  return used_bytes / static_cast<double>(memory_limit_bytes_);
}

}  // namespace tickarena
