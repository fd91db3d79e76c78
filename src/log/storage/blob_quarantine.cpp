#include "log/storage/blob_quarantine.hpp"

#include <algorithm>
#include <charconv>

#include "log/storage/whole_file.hpp"

namespace tickarena {
namespace {

/// An empty file in the directory of a generation whose files are fallback copies.
constexpr std::string_view kFallbackMarkerName = "fallback";

std::string get_quarantine_root(PartitionId partition_id) {
  return fmt::format("quarantine/{}", partition_id);
}

std::string get_generation_directory(PartitionId partition_id, uint64_t generation) {
  return fmt::format("{}/{}", get_quarantine_root(partition_id), generation);
}

std::string get_fallback_marker_path(PartitionId partition_id, uint64_t generation) {
  return fmt::format("{}/{}", get_generation_directory(partition_id, generation),
                     kFallbackMarkerName);
}

std::string get_quarantine_directory(const BlobKey& key, uint64_t generation) {
  return fmt::format("{}/{}", get_generation_directory(key.partition_id, generation), key.shard);
}

std::string get_quarantine_path(const BlobKey& key, uint64_t generation) {
  return fmt::format("{}/{}", get_quarantine_directory(key, generation), key.name);
}

std::string get_marker_path(const BlobKey& key, uint64_t generation) {
  return get_quarantine_path(key, generation) + ".missing";
}

Result<std::vector<uint64_t>> list_numbered_entries(FileSystem& file_system,
                                                    const std::string& directory) {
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
  return list_numbered_entries(file_system, get_quarantine_root(partition_id))
      .value_or(std::vector<uint64_t>());
}

Result<void> update_fallback_marker(FileSystem& file_system, PartitionId partition_id,
                                    uint64_t generation, bool is_fallback) {
  const std::string directory = get_generation_directory(partition_id, generation);
  const std::string path = get_fallback_marker_path(partition_id, generation);
  const auto names = file_system.list_directory(directory);
  TICKARENA_RETURN_IF_ERROR(names);
  // The files of an earlier quarantine may be of another cluster.
  if (is_fallback && names->empty()) {
    TICKARENA_RETURN_IF_ERROR(file_system.open_file(path, OpenMode::kCreate));
  } else if (std::ranges::count(*names, kFallbackMarkerName) == 0) {
    return {};
  } else if (!is_fallback) {
    TICKARENA_RETURN_IF_ERROR(file_system.remove_file(path));
  }
  return file_system.sync_directory(directory);
}

Result<void> remove_fallback_shard(FileSystem& file_system, BlobKey key, uint64_t generation) {
  const std::string directory = get_quarantine_directory(key, generation);
  const auto names = file_system.list_directory(directory);
  TICKARENA_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    key.name = name;
    if (const Result<Bytes> file = read_blob_file(file_system, key)) {
      remove_quarantined_duplicates(file_system, key, *file);
    } else if (file.error().code == ErrorCode::kNotFound) {
      TICKARENA_RETURN_IF_ERROR(file_system.remove_file(get_quarantine_path(key, generation)));
    } else {
      return tl::unexpected(file.error());
    }
  }
  return file_system.sync_directory(directory);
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
  for (const std::string& name : *names) {
    key.name = name;
    TICKARENA_RETURN_IF_ERROR(file_system.rename_file(
        fmt::format("{}/{}", get_blob_directory(key), name), get_quarantine_path(key, generation)));
  }
  TICKARENA_RETURN_IF_ERROR(file_system.sync_directory(directory));
  return file_system.sync_directory(get_blob_directory(key));
}

}  // namespace

Result<void> quarantine_blob_files(FileSystem& file_system, PartitionId partition_id,
                                   uint64_t generation, bool is_fallback) {
  TICKARENA_RETURN_IF_ERROR(
      update_fallback_marker(file_system, partition_id, generation, is_fallback));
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

Result<void> remove_fallback_files(FileSystem& file_system, PartitionId partition_id,
                                   uint64_t generation) {
  if (const auto marker = file_system.open_file(get_fallback_marker_path(partition_id, generation),
                                                OpenMode::kExisting);
      !marker) {
    return marker.error().code == ErrorCode::kNotFound ? Result<void>()
                                                       : tl::unexpected(marker.error());
  }
  const auto shards =
      list_numbered_entries(file_system, get_generation_directory(partition_id, generation));
  TICKARENA_RETURN_IF_ERROR(shards);
  for (const uint64_t shard : *shards) {
    TICKARENA_RETURN_IF_ERROR(
        remove_fallback_shard(file_system, {partition_id, shard}, generation));
  }
  return update_fallback_marker(file_system, partition_id, generation, /*is_fallback=*/false);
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
