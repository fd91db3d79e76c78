#pragma once

#include <filesystem>
#include <memory>
#include <span>

#include "base/error.hpp"
#include "base/file_descriptor.hpp"

namespace tickarena {

/// A locked, shared mapping of kRuntimeMemoryBytes, for RuntimeOptions::runtime_memory.
class RuntimeMemory {
 public:
  /// Creates `path` if it is missing. Fails unless it is on a tmpfs, which no reboot or restored
  /// disk can revert to an earlier content, and belongs to this user and no other process.
  static Result<std::unique_ptr<RuntimeMemory>> open(const std::filesystem::path& path);
  RuntimeMemory(FileDescriptor file, std::span<char> bytes)
      : file_(std::move(file)), bytes_(bytes) {}
  ~RuntimeMemory();

  [[nodiscard]] std::span<char> get_bytes() const { return bytes_; }

 private:
  FileDescriptor file_;
  std::span<char> bytes_;
};

}  // namespace tickarena
