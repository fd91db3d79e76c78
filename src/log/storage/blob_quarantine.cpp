#include "log/storage/blob_quarantine.hpp"

#include <charconv>
#include <set>

#include "log/storage/whole_file.hpp"

namespace tickarena {
namespace {

std::string get_quarantine_directory(const BlobKey& key, uint64_t generation) {
  return fmt::format("{}/{}/{}", get_quarantine_root(key.partition_id), generation, key.shard);
}

std::string get_marker_path(const BlobKey& key, uint64_t generation) {
  return get_quarantine_path(key, generation) + ".missing";
}

/// Returns the numeric names in `directory`.
Result<std::vector<uint64_t>> list_numbers(FileSystem& file_system, const std::string& directory) {
  const auto names = file_system.list_directory(directory);
  TICKARENA_RETURN_IF_ERROR(names);
  std::vector<uint64_t> numbers;
  for (const std::string& name : *names) {
    if (uint64_t number = 0;
        std::from_chars(name.data(), name.data() + name.size(), number).ec == std::errc()) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

std::vector<uint64_t> list_generations(FileSystem& file_system, PartitionId partition_id) {
  return list_numbers(file_system, get_quarantine_root(partition_id))
      .value_or(std::vector<uint64_t>());
}

/// Renames the file `name` in `directory`, unless its replacement at `source_path` is identical.
/// `used_names` is the content of `directory`, and receives the new name.
Result<void> preserve_earlier_copy(FileSystem& file_system, const std::string& source_path,
                                   const std::string& directory, const std::string& name,
                                   std::set<std::string>& used_names) {
  const std::string path = fmt::format("{}/{}", directory, name);
  const Result<Bytes> earlier_file = read_file(file_system, path);
  const Result<Bytes> file = read_file(file_system, source_path);
  if (earlier_file && file && *earlier_file == *file) {
    return {};
  }
  std::string unused_name = name;
  for (int number = 1; !used_names.insert(unused_name).second; ++number) {
    unused_name = fmt::format("{}.earlier-{}", name, number);
  }
  TICKARENA_RETURN_IF_ERROR(
      file_system.rename_file(path, fmt::format("{}/{}", directory, unused_name)));
  return file_system.sync_directory(directory);
}

/// Moves the files `names` from `source_directory` into the quarantine `directory`, durably.
Result<void> move_files(FileSystem& file_system, const std::string& source_directory,
                        const std::vector<std::string>& names, const std::string& directory) {
  if (names.empty()) {
    return {};
  }
  // Only the creation of a file creates directories.
  const std::string temporary_path = fmt::format("{}/{}", directory, kTemporarySuffix);
  TICKARENA_RETURN_IF_ERROR(file_system.open_file(temporary_path, OpenMode::kCreate));
  TICKARENA_RETURN_IF_ERROR(file_system.remove_file(temporary_path));
  const auto quarantined_names = file_system.list_directory(directory);
  TICKARENA_RETURN_IF_ERROR(quarantined_names);
  std::set<std::string> used_names(quarantined_names->begin(), quarantined_names->end());
  for (const std::string& name : names) {
    const std::string source_path = fmt::format("{}/{}", source_directory, name);
    if (!used_names.insert(name).second) {
      TICKARENA_RETURN_IF_ERROR(
          preserve_earlier_copy(file_system, source_path, directory, name, used_names));
    }
    TICKARENA_RETURN_IF_ERROR(
        file_system.rename_file(source_path, fmt::format("{}/{}", directory, name)));
  }
  TICKARENA_RETURN_IF_ERROR(file_system.sync_directory(directory));
  return file_system.sync_directory(source_directory);
}

/// Replaces the file `path` with a hard link to `source_path`. At each step, `path` names one of
/// the two files.
void replace_with_link(FileSystem& file_system, const std::string& source_path,
                       const std::string& path) {
  const std::string link_path = path + std::string(kTemporarySuffix);
  // A crash can leave `link_path`, and so does a rename onto another link to the same file.
  static_cast<void>(file_system.remove_file(link_path));
  if (file_system.link_file(source_path, link_path)) {
    static_cast<void>(file_system.rename_file(link_path, path));
    static_cast<void>(file_system.remove_file(link_path));
  }
}

}  // namespace

std::string get_quarantine_root(PartitionId partition_id) {
  return fmt::format("quarantine/{}", partition_id);
}

std::string get_quarantine_path(const BlobKey& key, uint64_t generation) {
  return fmt::format("{}/{}", get_quarantine_directory(key, generation), key.name);
}

Result<void> quarantine_blob_files(FileSystem& file_system, PartitionId partition_id,
                                   uint64_t generation) {
  const auto shards = list_blob_shards(file_system, partition_id);
  TICKARENA_RETURN_IF_ERROR(shards);
  for (const auto& shard : *shards) {
    const BlobKey key{partition_id, shard.second};
    const auto names = sync_blob_files(file_system, partition_id, key.shard);
    TICKARENA_RETURN_IF_ERROR(names);
    TICKARENA_RETURN_IF_ERROR(move_files(file_system, get_blob_directory(key), *names,
                                         get_quarantine_directory(key, generation)));
  }
  return {};
}

Result<Bytes> read_quarantined_file(FileSystem& file_system, const BlobKey& key,
                                    uint64_t generation) {
  Result<Bytes> file = read_file(file_system, get_quarantine_path(key, generation));
  TICKARENA_RETURN_IF_ERROR(file);
  TICKARENA_RETURN_IF_ERROR(decode_blob_file(key, *file));
  return file;
}

Result<void> write_inheritance_marker(FileSystem& file_system, const BlobKey& key,
                                      uint64_t generation) {
  TICKARENA_RETURN_IF_ERROR(
      file_system.open_file(get_marker_path(key, generation), OpenMode::kCreate));
  return file_system.sync_directory(get_quarantine_directory(key, generation));
}

std::optional<uint64_t> find_inherited_generation(FileSystem& file_system, const BlobKey& key) {
  for (const uint64_t generation : list_generations(file_system, key.partition_id)) {
    if (file_system.open_file(get_marker_path(key, generation), OpenMode::kExisting)) {
      return generation;
    }
  }
  return std::nullopt;
}

void link_quarantined_duplicates(FileSystem& file_system, const BlobKey& key, ByteView file) {
  for (const uint64_t generation : list_generations(file_system, key.partition_id)) {
    // A failure only leaves a file that is not needed.
    static_cast<void>(file_system.remove_file(get_marker_path(key, generation)));
    const std::string path = get_quarantine_path(key, generation);
    if (const Result<Bytes> copy = read_file(file_system, path); copy && *copy == file) {
      replace_with_link(file_system, fmt::format("{}/{}", get_blob_directory(key), key.name), path);
    }
  }
}

}  // namespace tickarena
