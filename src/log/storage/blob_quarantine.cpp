#include "log/storage/blob_quarantine.hpp"

#include <algorithm>
#include <charconv>

#include "log/storage/whole_file.hpp"

namespace tickarena {
namespace {

std::string get_quarantine_root(PartitionId partition_id) {
  return fmt::format("quarantine/{}", partition_id);
}

std::string get_quarantine_directory(const BlobKey& key, uint64_t generation) {
  return fmt::format("{}/{}/{}", get_quarantine_root(key.partition_id), generation, key.shard);
}

std::string get_quarantine_path(const BlobKey& key, uint64_t generation) {
  return fmt::format("{}/{}", get_quarantine_directory(key, generation), key.name);
}

std::string get_marker_path(const BlobKey& key, uint64_t generation) {
  return get_quarantine_path(key, generation) + ".missing";
}

std::vector<uint64_t> list_generations(FileSystem& file_system, PartitionId partition_id) {
  std::vector<uint64_t> generations;
  for (const std::string& name : file_system.list_directory(get_quarantine_root(partition_id))
                                     .value_or(std::vector<std::string>())) {
    if (uint64_t generation = 0;
        std::from_chars(name.data(), name.data() + name.size(), generation).ec == std::errc()) {
      generations.push_back(generation);
    }
  }
  return generations;
}

/// Renames the quarantined file of `key`, unless the blob that replaces it is identical.
/// `quarantined_names` is the sorted content of its directory.
Result<void> preserve_earlier_copy(FileSystem& file_system, const BlobKey& key, uint64_t generation,
                                   const std::vector<std::string>& quarantined_names) {
  const std::string path = get_quarantine_path(key, generation);
  const Result<Bytes> earlier_file = read_file(file_system, path);
  const Result<Bytes> file = read_blob_file(file_system, key);
  if (earlier_file && file && *earlier_file == *file) {
    return {};
  }
  BlobKey unused_key = key;
  for (int number = 1; std::ranges::binary_search(quarantined_names, unused_key.name); ++number) {
    unused_key.name = fmt::format("{}.earlier-{}", key.name, number);
  }
  TICKARENA_RETURN_IF_ERROR(
      file_system.rename_file(path, get_quarantine_path(unused_key, generation)));
  return file_system.sync_directory(get_quarantine_directory(key, generation));
}

Result<void> quarantine_shard(FileSystem& file_system, BlobKey key, uint64_t generation) {
  const auto names = sync_blob_files(file_system, key.partition_id, key.shard);
  TICKARENA_RETURN_IF_ERROR(names);
  if (names->empty()) {
    return {};
  }
  // Only the creation of a file creates directories.
  const std::string directory = get_quarantine_directory(key, generation);
  const std::string temporary_path = fmt::format("{}/{}", directory, kTemporarySuffix);
  TICKARENA_RETURN_IF_ERROR(file_system.open_file(temporary_path, OpenMode::kCreate));
  TICKARENA_RETURN_IF_ERROR(file_system.remove_file(temporary_path));
  const auto quarantined_names = file_system.list_directory(directory);
  TICKARENA_RETURN_IF_ERROR(quarantined_names);
  for (const std::string& name : *names) {
    key.name = name;
    if (std::ranges::binary_search(*quarantined_names, name)) {
      TICKARENA_RETURN_IF_ERROR(
          preserve_earlier_copy(file_system, key, generation, *quarantined_names));
    }
    TICKARENA_RETURN_IF_ERROR(file_system.rename_file(
        fmt::format("{}/{}", get_blob_directory(key), name), get_quarantine_path(key, generation)));
  }
  TICKARENA_RETURN_IF_ERROR(file_system.sync_directory(directory));
  return file_system.sync_directory(get_blob_directory(key));
}

}  // namespace

Result<void> quarantine_blob_files(FileSystem& file_system, PartitionId partition_id,
                                   uint64_t generation) {
  const auto shards = list_blob_shards(file_system, partition_id);
  TICKARENA_RETURN_IF_ERROR(shards);
  for (const auto& shard : *shards) {
    TICKARENA_RETURN_IF_ERROR(
        quarantine_shard(file_system, {partition_id, shard.second}, generation));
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

void remove_quarantined_duplicates(FileSystem& file_system, const BlobKey& key, ByteView file) {
  for (const uint64_t generation : list_generations(file_system, key.partition_id)) {
    // A failure only leaves a file that is not needed.
    static_cast<void>(file_system.remove_file(get_marker_path(key, generation)));
    const std::string path = get_quarantine_path(key, generation);
    if (const Result<Bytes> copy = read_file(file_system, path); copy && *copy == file) {
      static_cast<void>(file_system.remove_file(path));
    }
  }
}

}  // namespace tickarena
