#include "support/memory_file_system.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "base/assert.hpp"

namespace tickarena {
namespace {

constexpr uint64_t kSectorSize = 512;

std::string get_parent_directory(const std::string& path) {
  const size_t separator = path.rfind('/');
  return separator == std::string::npos ? "" : path.substr(0, separator);
}

std::string normalize_directory(const std::string& directory) {
  return directory == "." ? "" : directory;
}

}  // namespace

class MemoryFileSystem::MemoryFile final : public File {
 public:
  MemoryFile(MemoryFileSystem& file_system, std::shared_ptr<Inode> inode, OpenMode mode)
      : file_system_(file_system), inode_(std::move(inode)), mode_(mode) {}

  Result<Bytes> read(uint64_t offset, size_t size) override {
    if (file_system_.is_unreadable_ || inode_->is_unreadable) {
      return make_error(ErrorCode::kIoError, "read failed: input/output error");
    }
    return inode_->content.substr(std::min(offset, inode_->content.size()), size);
  }

  Result<void> write(uint64_t offset, ByteView data) override {
    TICKARENA_ASSERT(mode_ != OpenMode::kDirect ||
                     (offset % kDirectBlockSize == 0 && data.size() % kDirectBlockSize == 0));
    TICKARENA_RETURN_IF_ERROR(file_system_.begin_modification());
    if (offset + data.size() > inode_->content.size()) {
      if (file_system_.is_full_) {
        return make_error(ErrorCode::kIoError, "write failed: no space left on device");
      }
      inode_->content.resize(offset + data.size());
    }
    inode_->content.replace(offset, data.size(), data);
    inode_->dirty_ranges.emplace_back(offset, data.size());
    return {};
  }

  Result<void> sync() override {
    TICKARENA_RETURN_IF_ERROR(file_system_.begin_modification());
    const auto dirty_ranges = std::exchange(inode_->dirty_ranges, {});
    if (file_system_.failing_sync_count_ > 0) {
      --file_system_.failing_sync_count_;
      return make_error(ErrorCode::kIoError, "sync failed: input/output error");
    }
    inode_->durable_content.resize(inode_->content.size());
    if (file_system_.dropped_sync_count_ > 0) {
      --file_system_.dropped_sync_count_;
      return {};
    }
    for (const auto& [offset, size] : dirty_ranges) {
      inode_->durable_content.replace(offset, size, inode_->content, offset, size);
    }
    return {};
  }

  Result<uint64_t> get_size() override { return inode_->content.size(); }

 private:
  MemoryFileSystem& file_system_;
  std::shared_ptr<Inode> inode_;
  OpenMode mode_;
};

Result<std::unique_ptr<File>> MemoryFileSystem::open_file(const std::string& path, OpenMode mode) {
  if (mode == OpenMode::kCreate) {
    TICKARENA_RETURN_IF_ERROR(begin_modification());
    if (is_full_) {
      return make_error(ErrorCode::kIoError, "cannot create {}: no space left on device", path);
    }
    if (const auto existing = files_.find(path); existing != files_.end()) {
      *existing->second = {};
    } else {
      record_operation({.added_path = path, .inode = std::make_shared<Inode>()});
    }
  }
  const auto file = files_.find(path);
  if (file == files_.end()) {
    return make_error(ErrorCode::kNotFound, "cannot open {}: no such file", path);
  }
  if (Inode& inode = *file->second; mode == OpenMode::kUncached && inode.dirty_ranges.empty()) {
    inode.content = inode.durable_content;
  }
  return std::make_unique<MemoryFile>(*this, file->second, mode);
}

Result<std::vector<std::string>> MemoryFileSystem::list_directory(const std::string& directory) {
  const std::string prefix = normalize_directory(directory).empty() ? "" : directory + "/";
  std::set<std::string> names;
  for (auto file = files_.lower_bound(prefix);
       file != files_.end() && file->first.starts_with(prefix); ++file) {
    const std::string relative_path = file->first.substr(prefix.size());
    names.insert(relative_path.substr(0, relative_path.find('/')));
  }
  return std::vector(names.begin(), names.end());
}

Result<std::vector<std::string>> MemoryFileSystem::list_files_recursively(
    const std::string& directory) {
  std::vector<std::string> paths;
  for (const auto& [path, inode] : files_) {
    if (path.starts_with(directory + "/")) {
      paths.push_back(path);
    }
  }
  return paths;
}

Result<void> MemoryFileSystem::rename_file(const std::string& old_path,
                                           const std::string& new_path) {
  TICKARENA_RETURN_IF_ERROR(begin_modification());
  const auto file = files_.find(old_path);
  if (file == files_.end()) {
    return make_error(ErrorCode::kNotFound, "cannot rename {}: no such file", old_path);
  }
  record_operation({.removed_path = old_path, .added_path = new_path, .inode = file->second});
  return {};
}

Result<void> MemoryFileSystem::link_file(const std::string& path, const std::string& new_path) {
  TICKARENA_RETURN_IF_ERROR(begin_modification());
  const auto file = files_.find(path);
  if (file == files_.end()) {
    return make_error(ErrorCode::kNotFound, "cannot link {}: no such file", path);
  }
  if (files_.contains(new_path)) {
    return make_error(ErrorCode::kIoError, "cannot create {}: file exists", new_path);
  }
  record_operation({.added_path = new_path, .inode = file->second});
  return {};
}

Result<void> MemoryFileSystem::remove_file(const std::string& path) {
  TICKARENA_RETURN_IF_ERROR(begin_modification());
  if (!files_.contains(path)) {
    return make_error(ErrorCode::kNotFound, "cannot remove {}: no such file", path);
  }
  record_operation({.removed_path = path});
  return {};
}

Result<void> MemoryFileSystem::sync_directory(const std::string& directory) {
  TICKARENA_RETURN_IF_ERROR(begin_modification());
  for (const auto& operation :
       std::exchange(unsynced_operations_[normalize_directory(directory)], {})) {
    apply_operation(operation, durable_files_);
  }
  return {};
}

void MemoryFileSystem::lose_power(Random& random) {
  for (auto& [directory, operations] : std::exchange(unsynced_operations_, {})) {
    operations.resize(random.draw_below(operations.size() + 1));
    for (const DirectoryOperation& operation : operations) {
      apply_operation(operation, durable_files_);
    }
  }
  files_ = durable_files_;
  for (auto& [path, inode] : files_) {
    const uint64_t kept_percent = 50 * random.draw_below(3);
    for (const auto& [offset, size] : std::exchange(inode->dirty_ranges, {})) {
      for (uint64_t start = offset - offset % kSectorSize; start < offset + size;
           start += kSectorSize) {
        if (random.draw_below(100) < kept_percent) {
          const Bytes sector = inode->content.substr(start, kSectorSize);
          inode->durable_content.resize(
              std::max(inode->durable_content.size(), start + sector.size()));
          inode->durable_content.replace(start, sector.size(), sector);
        }
      }
    }
    inode->content = inode->durable_content;
  }
}

DiskImage MemoryFileSystem::copy_image() const {
  DiskImage image;
  for (const auto& [path, inode] : files_) {
    image.emplace(path, inode->content);
  }
  return image;
}

void MemoryFileSystem::restore_image(const DiskImage& image) {
  files_.clear();
  unsynced_operations_.clear();
  for (const auto& [path, content] : image) {
    files_.emplace(path, std::make_shared<Inode>(Inode{content, content}));
  }
  durable_files_ = files_;
}

std::optional<std::string> MemoryFileSystem::flip_random_bit(Random& random,
                                                             std::string_view path_part) {
  std::vector<std::string> paths;
  for (const auto& [path, inode] : files_) {
    if (path.find(path_part) != std::string::npos &&
        inode->content.find_last_not_of('\0') != Bytes::npos) {
      paths.push_back(path);
    }
  }
  if (paths.empty()) {
    return std::nullopt;
  }
  const std::string& path = paths[random.draw_below(paths.size())];
  Inode& inode = *files_.at(path);
  const size_t offset = random.draw_below(inode.content.find_last_not_of('\0') + 1);
  const int mask = 1 << random.draw_below(8);
  for (Bytes* copy : {&inode.content, &inode.durable_content}) {
    if (offset < copy->size()) {
      (*copy)[offset] = static_cast<char>((*copy)[offset] ^ mask);
    }
  }
  return path;
}

uint64_t MemoryFileSystem::get_total_bytes() const {
  uint64_t total_bytes = 0;
  for (const auto& [path, inode] : files_) {
    total_bytes += inode->content.size();
  }
  return total_bytes;
}

void MemoryFileSystem::apply_operation(const DirectoryOperation& operation, Namespace& files) {
  files.erase(operation.removed_path);
  if (operation.inode) {
    files[operation.added_path] = operation.inode;
  }
}

void MemoryFileSystem::record_operation(DirectoryOperation operation) {
  apply_operation(operation, files_);
  const std::string& path = operation.inode ? operation.added_path : operation.removed_path;
  auto& operations = unsynced_operations_[get_parent_directory(path)];
  operations.push_back(std::move(operation));
}

Result<void> MemoryFileSystem::begin_modification() {
  if (modification_budget_ == 0) {
    return make_error(ErrorCode::kIoError, "the simulated process has died");
  }
  if (modification_budget_) {
    --*modification_budget_;
  }
  return {};
}

}  // namespace tickarena
