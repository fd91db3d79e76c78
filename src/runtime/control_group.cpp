#include "runtime/control_group.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <initializer_list>
#include <string>
#include <utility>

#include "base/hash.hpp"

namespace tickarena {
namespace {

/// Returns false if the file is absent or does not start with numbers, as with "max".
template <typename... Numbers>
bool read_numbers(const std::filesystem::path& path, Numbers&... numbers) {
  std::ifstream file(path);
  return static_cast<bool>((file >> ... >> numbers));
}

/// Adds the sizes of `keys` in a file whose lines are "KEY BYTES" or "KEY KIBIBYTES kB".
uint64_t sum_byte_counts(const std::filesystem::path& path,
                         std::initializer_list<std::string_view> keys) {
  std::ifstream file(path);
  std::string key;
  std::string unit;
  uint64_t byte_count = 0;
  for (uint64_t size = 0; file >> key >> size && std::getline(file, unit);) {
    if (std::ranges::count(keys, key) != 0) {
      byte_count += unit.ends_with("kB") ? size * 1024 : size;
    }
  }
  return byte_count;
}

/// A group's inode, unlike its path, is the same in every namespace.
uint64_t hash_inode(const std::filesystem::path& directory) {
  struct stat status{};
  stat(directory.c_str(), &status);
  const std::array<uint64_t, 2> inode{status.st_dev, status.st_ino};
  return hash_bytes({reinterpret_cast<const char*>(inode.data()), sizeof(inode)});
}

}  // namespace

ControlGroup::ControlGroup(const std::filesystem::path& membership_path,
                           const std::filesystem::path& mount_directory,
                           std::filesystem::path host_memory_path)
    : memory_statistics_path_(std::move(host_memory_path)) {
  if (const uint64_t host_bytes = sum_byte_counts(memory_statistics_path_, {"MemTotal:"});
      host_bytes != 0) {
    memory_limit_bytes_ = host_bytes;
  }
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
  if ((read_numbers(directory / "cpu.max", quota_us, period_us) ||
       (read_numbers(directory / "cpu.cfs_quota_us", quota_us) && quota_us > 0 &&
        read_numbers(directory / "cpu.cfs_period_us", period_us))) &&
      quota_us / period_us < cpu_quota_) {
    cpu_quota_ = quota_us / period_us;
    cpu_group_id_ = hash_inode(directory);
  }
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    if (uint64_t limit_bytes = 0;
        read_numbers(directory / name, limit_bytes) && limit_bytes < memory_limit_bytes_) {
      memory_limit_bytes_ = limit_bytes;
      memory_group_id_ = hash_inode(directory);
      memory_statistics_path_ = directory / "memory.stat";
    }
  }
}

double ControlGroup::measure_memory_utilization() const {
  const uint64_t used_bytes =
      sum_byte_counts(memory_statistics_path_, {"anon", "sock", "total_rss", "AnonPages:"});
  return static_cast<double>(used_bytes) / static_cast<double>(memory_limit_bytes_);
}

}  // namespace tickarena
