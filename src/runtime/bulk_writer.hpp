#pragma once

#include <memory>
#include <mutex>
#include <string>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/file_descriptor.hpp"

namespace tickarena {

/// Writes many files below one directory, and makes them durable with one sync of their file
/// system. Thread-safe; calls block.
class BulkWriter {
 public:
  /// Creates the directory `root` if needed. Returns null unless syncfs() is as reliable there as
  /// an fsync() of each file, which takes a local file system and a kernel that reports its errors.
  [[nodiscard]] static std::unique_ptr<BulkWriter> open(const std::string& root);

  /// Creates or truncates the file `name` in the root's subdirectory `directory`, which it creates.
  Result<void> write_file(const std::string& directory, const std::string& name,
                          ByteView content) const;
  /// Makes all earlier changes of the file system durable. After a failure they are in an unknown
  /// state, so every later call fails too.
  Result<void> sync_file_system();

 private:
  BulkWriter(std::string root, FileDescriptor descriptor)
      : root_(std::move(root)), descriptor_(std::move(descriptor)) {}

  const std::string root_;
  const FileDescriptor descriptor_;
  /// The kernel reports an error to only one of several concurrent syncs.
  std::mutex sync_mutex_;
  Result<void> sync_result_;
};

}  // namespace tickarena
