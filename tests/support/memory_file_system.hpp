#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/file_system.hpp"
#include "base/random.hpp"

namespace tickarena {

/// The content of every file, by path.
using DiskImage = std::map<std::string, Bytes>;

/// A disk in memory that distinguishes written from durable data. Not thread-safe.
class MemoryFileSystem final : public FileSystem {
 public:
  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) override;
  Result<std::vector<std::string>> list_directory(const std::string& directory) override;
  Result<std::vector<std::string>> list_files_recursively(const std::string& directory) override;
  Result<void> rename_file(const std::string& old_path, const std::string& new_path) override;
  Result<void> link_file(const std::string& path, const std::string& new_path) override;
  Result<void> remove_file(const std::string& path) override;
  Result<void> sync_directory(const std::string& directory) override;

  /// Keeps a random subset of the unsynced sectors of each file and a random prefix of the
  /// unsynced operations of each directory.
  void lose_power(Random& random);

  [[nodiscard]] DiskImage copy_image() const;
  /// Replaces all content, durably. An empty `image` wipes the disk.
  void restore_image(const DiskImage& image);
  /// Flips one bit in a file whose path contains `path_part`, within its last non-zero byte.
  /// Returns the path, or nothing if there is no such file.
  std::optional<std::string> flip_random_bit(Random& random, std::string_view path_part = "");

  /// While full, creating or growing a file fails.
  void set_full(bool is_full) { is_full_ = is_full; }
  /// While set, reading a file fails and changes nothing.
  void set_unreadable(bool is_unreadable) { is_unreadable_ = is_unreadable; }
  /// Makes every read of the existing file `path` fail, also after a rename.
  void make_file_unreadable(const std::string& path) { files_.at(path)->is_unreadable = true; }
  /// Makes the next `count` file syncs fail. Their data stays readable but never becomes durable.
  void fail_syncs(int count) { failing_sync_count_ = count; }
  /// As fail_syncs(), but they report success, as if the medium were damaged afterwards.
  void drop_syncs(int count) { dropped_sync_count_ = count; }
  /// Makes every modification after the next `count` fail without effect, as if the process had
  /// died there. An empty `count` removes the limit.
  void limit_modifications(std::optional<uint64_t> count) { modification_budget_ = count; }

  [[nodiscard]] uint64_t get_total_bytes() const;

 private:
  class MemoryFile;

  struct Inode {
    Bytes content;
    Bytes durable_content;
    /// Offsets and sizes of the unsynced writes.
    std::vector<std::pair<uint64_t, uint64_t>> dirty_ranges;
    bool is_unreadable = false;
  };

  /// Atomically unlinks `removed_path` and links `inode` at `added_path`; either may be empty.
  struct DirectoryOperation {
    std::string removed_path;
    std::string added_path;
    std::shared_ptr<Inode> inode;
  };

  using Namespace = std::map<std::string, std::shared_ptr<Inode>>;

  static void apply_operation(const DirectoryOperation& operation, Namespace& files);
  void record_operation(DirectoryOperation operation);
  Result<void> begin_modification();

  Namespace files_;
  Namespace durable_files_;
  std::map<std::string, std::vector<DirectoryOperation>> unsynced_operations_;
  bool is_full_ = false;
  bool is_unreadable_ = false;
  int failing_sync_count_ = 0;
  int dropped_sync_count_ = 0;
  std::optional<uint64_t> modification_budget_;
};

}  // namespace tickarena
