#include "storage/blob_file.hpp"

#include <charconv>

#include "base/hash.hpp"
#include "storage/whole_file.hpp"

namespace tickarena {
namespace {

constexpr uint32_t kBlobFormatVersion = 1;
constexpr std::string_view kRootDirectory = "blobs";

std::string get_directory(PartitionId partition_id) {
  return fmt::format("{}/{}", kRootDirectory, partition_id);
}

std::string get_path(const BlobKey& key) {
  return fmt::format("{}/{}", get_directory(key.partition_id), key.name);
}

/// Seeding with the path detects a file that was stored under the wrong name.
uint64_t compute_checksum(const BlobKey& key, ByteView versioned_content) {
  return hash_bytes(versioned_content, hash_bytes(get_path(key)));
}

}  // namespace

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

Result<Bytes> read_blob_file(FileSystem& file_system, const BlobKey& key) {
  Result<Bytes> content = read_file(file_system, get_path(key));
  TICKARENA_RETURN_IF_ERROR(content);
  TICKARENA_RETURN_IF_ERROR(decode_blob_file(key, *content));
  return content;
}

Result<void> write_blob_file(FileSystem& file_system, const BlobKey& key, ByteView file) {
  return replace_file(file_system, get_path(key), file);
}

Result<void> sync_blob_directory(FileSystem& file_system, PartitionId partition_id) {
  return file_system.sync_directory(get_directory(partition_id));
}

Result<void> remove_blob_file(FileSystem& file_system, const BlobKey& key) {
  return file_system.remove_file(get_path(key));
}

Result<std::vector<BlobKey>> list_blob_files(FileSystem& file_system) {
  const auto directories = file_system.list_directory(std::string(kRootDirectory));
  TICKARENA_RETURN_IF_ERROR(directories);
  std::vector<BlobKey> keys;
  for (const std::string& directory : *directories) {
    PartitionId partition_id;
    if (std::from_chars(directory.data(), directory.data() + directory.size(), partition_id.value)
            .ec != std::errc()) {
      continue;
    }
    // A killed process can leave entries that are listed but would not survive a power loss.
    TICKARENA_RETURN_IF_ERROR(sync_blob_directory(file_system, partition_id));
    const auto names = file_system.list_directory(get_directory(partition_id));
    TICKARENA_RETURN_IF_ERROR(names);
    for (const std::string& name : *names) {
      if (name.ends_with(kTemporarySuffix)) {
        TICKARENA_RETURN_IF_ERROR(remove_blob_file(file_system, {partition_id, name}));
      } else {
        keys.push_back({partition_id, name});
      }
    }
  }
  return keys;
}

}  // namespace tickarena
