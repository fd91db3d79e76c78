#pragma once

#include <map>
#include <string>

#include "base/config_file.hpp"
#include "log/storage/blob_file.hpp"
#include "proto/migration.pb.h"

namespace tickarena {

using Inventories = std::map<NodeId, pb::DirectoryInventory>;

/// See DirectoryInventory.nonce. Servers ignore the file.
inline constexpr const char* kMigrationNoncePath = "migration-nonce";

/// Reads all logs and blobs of the stopped sequencer `config`. Stores `random` as the nonce of a
/// directory that has logs but no nonce yet, and changes nothing else.
Result<pb::DirectoryInventory> take_inventory(FileSystem& file_system, const NodeConfig& config,
                                              uint64_t random);

/// Returns the file of one of LogInventory.unverified_blob_checksums.
Result<Bytes> read_unverified_file(FileSystem& file_system, const pb::LogInventory& log,
                                   const BlobKey& key);
[[nodiscard]] std::string get_unverified_path(const BlobKey& key);

/// Returns the content of an inventory file, which has a checksum.
[[nodiscard]] Bytes encode_inventory(const pb::DirectoryInventory& inventory);
Result<pb::DirectoryInventory> decode_inventory(ByteView file);

}  // namespace tickarena
