#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace tickarena {

/// An open file. Calls block, so they belong in Environment::run_task() or in start-up code.
class File {
 public:
  virtual ~File() = default;

  /// Returns up to `size` bytes; fewer only at the end of the file.
  virtual Result<Bytes> read(uint64_t offset, size_t size) = 0;
  /// Until sync() succeeds, a power loss may keep any subset of the written 512-byte sectors.
  virtual Result<void> write(uint64_t offset, ByteView data) = 0;
  /// Makes the content and size durable. After a failure the unsynced writes are in an unknown
  /// state, and a later success does not cover them.
  virtual Result<void> sync() = 0;
  virtual Result<uint64_t> get_size() = 0;
};

enum class OpenMode {
  kExisting,  ///< For reading only, so that the file may be on a read-only mount.
  /// As kExisting, but evicts the file's synced pages from the page cache, so that reads show what
  /// the disk holds.
  kUncached,
  /// Creates or truncates the file, and creates its parent directories durably.
  kCreate,
  /// Opens an existing file for writes that bypass the page cache. Offsets and sizes of writes must
  /// be multiples of kDirectBlockSize; buffers need no alignment.
  kDirect,
};

inline constexpr size_t kDirectBlockSize = 4096;

/// A node's data directory. Paths are relative to it. Thread-safe; calls block. A missing file is
/// reported as kNotFound and any other failure as kIoError.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) = 0;
  /// Returns the sorted names of the entries of `directory`; none if it does not exist.
  virtual Result<std::vector<std::string>> list_directory(const std::string& directory) = 0;
  /// Returns the sorted paths of the files at any depth below `directory`; none if it does not
  /// exist.
  virtual Result<std::vector<std::string>> list_files_recursively(const std::string& directory) = 0;
  /// Replaces `new_path` atomically.
  virtual Result<void> rename_file(const std::string& old_path, const std::string& new_path) = 0;
  /// Makes `new_path`, which must not exist, a hard link. Creates its parent directories durably.
  virtual Result<void> link_file(const std::string& path, const std::string& new_path) = 0;
  virtual Result<void> remove_file(const std::string& path) = 0;
  /// Makes earlier creations, renames and removals of files in `directory` durable.
  virtual Result<void> sync_directory(const std::string& directory) = 0;
};

}  // namespace tickarena
