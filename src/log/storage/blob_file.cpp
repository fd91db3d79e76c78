#include "log/storage/blob_file.hpp"

#include <charconv>

#include "base/hash.hpp"
#include "log/storage/whole_file.hpp"

namespace tickarena {
namespace {

constexpr uint32_t kBlobFormatVersion = 1;
constexpr std::string_view kRootDirectory = "blobs";

/// Returns the number with which `text` begins.
template <typename Integer>
std::optional<Integer> parse_number(std::string_view text) {
  Integer number = 0;
  const bool is_valid = std::from_chars(text.begin(), text.end(), number).ec == std::errc();
  return is_valid ? std::optional(number) : std::nullopt;
}

std::string get_path(const BlobKey& key) {
  return fmt::format("{}/{}", get_blob_directory(key), key.name);
}

/// Seeding with the path detects a file that was stored under the wrong name.
uint64_t compute_checksum(const BlobKey& key, ByteView versioned_content) {
  return hash_bytes(versioned_content, hash_bytes(get_path(key)));
}

}  // namespace

std::string get_blob_directory(PartitionId partition_id, uint64_t shard) {
  return fmt::format("{}/{}/{}", kRootDirectory, partition_id, shard);
}

std::string get_blob_directory(const BlobKey& key) {
  return get_blob_directory(key.partition_id, key.shard);
}

Bytes encode_blob_file(const BlobKey& key, ByteView content) {
  Bytes file;
  file.reserve(sizeof(kBlobFormatVersion) + content.size() + sizeof(uint64_t));
  ByteWriter writer(file);
  writer.write(kBlobFormatVersion);
  writer.write_bytes(content);
  writer.write(compute_checksum(key, file));
  return file;
}

Result<ByteView> decode_blob_file(const BlobKey& key, ByteView file) {
  ByteReader reader(file);
  const ByteView versioned_content = reader.read_bytes(file.size() - sizeof(uint64_t));
  if (reader.read<uint64_t>() != compute_checksum(key, versioned_content) || reader.has_failed()) {
    return make_error(ErrorCode::kCorruptData, "{} has a wrong checksum", get_path(key));
  }
  ByteReader content_reader(versioned_content);
  if (const auto version = content_reader.read<uint32_t>(); version != kBlobFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "{} has format version {}, expected {}",
                      get_path(key), version, kBlobFormatVersion);
  }
  return content_reader.get_remaining();
}

uint64_t get_stored_checksum(ByteView file) {
  ByteReader reader(file);
  static_cast<void>(reader.read_bytes(file.size() - sizeof(uint64_t)));
  return reader.read<uint64_t>();
}

std::vector<uint64_t> list_possible_checksums(FileSystem& file_system, const BlobKey& key) {
  const Result<Bytes> file = read_file(file_system, get_path(key));
  if (!file) {
    return {};
  }
  std::vector checksums{get_stored_checksum(*file)};
  for (size_t trailer_size = 0; trailer_size <= std::min(sizeof(uint64_t), file->size());
       ++trailer_size) {
    checksums.push_back(
        compute_checksum(key, ByteView(*file).substr(0, file->size() - trailer_size)));
  }
  return checksums;
}

Result<Bytes> read_blob_file(FileSystem& file_system, const BlobKey& key, OpenMode mode) {
  Result<Bytes> content = read_file(file_system, get_path(key), mode);
  TICKARENA_RETURN_IF_ERROR(content);
  TICKARENA_RETURN_IF_ERROR(decode_blob_file(key, *content));
  return content;
}

Result<void> write_blob_file(FileSystem& file_system, const BlobKey& key, ByteView file) {
  return replace_file(file_system, get_path(key), file);
}

Result<void> remove_blob_file(FileSystem& file_system, const BlobKey& key) {
  return file_system.remove_file(get_path(key));
}

Result<std::vector<std::pair<PartitionId, uint64_t>>> list_blob_shards(
    FileSystem& file_system, std::optional<PartitionId> partition_id) {
  const auto partition_names = file_system.list_directory(std::string(kRootDirectory));
  TICKARENA_RETURN_IF_ERROR(partition_names);
  std::vector<std::pair<PartitionId, uint64_t>> shards;
  for (const std::string& partition_name : *partition_names) {
    const std::optional<uint32_t> number = parse_number<uint32_t>(partition_name);
    if (!number || (partition_id && partition_id->value != *number)) {
      continue;
    }
    const auto names =
        file_system.list_directory(fmt::format("{}/{}", kRootDirectory, partition_name));
    TICKARENA_RETURN_IF_ERROR(names);
    for (const std::string& name : *names) {
      if (const std::optional<uint64_t> shard = parse_number<uint64_t>(name)) {
        shards.emplace_back(PartitionId{*number}, *shard);
      }
    }
  }
  return shards;
}

Result<std::vector<std::string>> list_blob_files(FileSystem& file_system, PartitionId partition_id,
                                                 uint64_t shard) {
  auto names = file_system.list_directory(get_blob_directory(partition_id, shard));
  TICKARENA_RETURN_IF_ERROR(names);
  std::erase_if(*names, [](const std::string& name) { return name.ends_with(kTemporarySuffix); });
  return names;
}

Result<std::vector<std::string>> sync_blob_files(FileSystem& file_system, PartitionId partition_id,
                                                 uint64_t shard) {
  const std::string directory = get_blob_directory(partition_id, shard);
  const auto names = file_system.list_directory(directory);
  TICKARENA_RETURN_IF_ERROR(names);
  std::vector<std::string> blob_names;
  for (const std::string& name : *names) {
    if (name.ends_with(kTemporarySuffix)) {
      TICKARENA_RETURN_IF_ERROR(file_system.remove_file(fmt::format("{}/{}", directory, name)));
    } else {
      blob_names.push_back(name);
    }
  }
  if (!blob_names.empty()) {
    // A killed process can leave entries that are listed but would not survive a power loss.
    TICKARENA_RETURN_IF_ERROR(file_system.sync_directory(directory));
  }
  return blob_names;
}

}  // namespace tickarena
