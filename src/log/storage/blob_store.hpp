#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "net/peer_network.hpp"

namespace tickarena {

/// The immutable files that a partition's replicated state refers to, on one member.
///
/// The store keeps no index: it knows only the blobs that it is writing or repairing, so neither
/// memory nor start-up depends on the number of files. It fetches from the other members each
/// required blob that is absent or damaged, and rereads all files in the background to find damage.
/// A name must determine its content on every member (up to compression), must begin with its
/// arena's id, and must be a valid file name that does not end in ".tmp".
///
/// Callbacks run on the event loop, never from inside a call to this class.
class BlobStore {
 public:
  BlobStore(Environment& environment, PeerNetwork& network);
  ~BlobStore();

  /// Writes a blob. `on_stored` (which may be empty) runs once it is durable or the write failed.
  /// Storing a blob does not require it.
  void store(PartitionId partition_id, const std::string& name, ByteView content,
             std::function<void(Result<void>)> on_stored);

  /// Reads and verifies a blob, from a peer if the local copy is absent or damaged. Fails with
  /// kUnavailable if no connected peer has it.
  void load(PartitionId partition_id, const std::string& name,
            std::function<void(Result<Bytes>)> on_loaded);

  /// Declares that the replicated state refers to the blob. Unless it is present or being written,
  /// it is fetched from a peer.
  void require(PartitionId partition_id, const std::string& name);
  /// Withdraws the requirement and deletes the blob.
  void remove(PartitionId partition_id, const std::string& name);
  /// Withdraws all requirements and deletes nothing. Call before loading a snapshot.
  void clear_requirements(PartitionId partition_id);
  /// Deletes all blobs of a partition that this node has left.
  void remove_partition(PartitionId partition_id);

  /// Produces the shards (see get_shard()) that have a directory.
  void list_shards(PartitionId partition_id,
                   std::function<void(Result<std::vector<uint64_t>>)> on_listed);
  /// Produces the sorted names of a shard's durable blobs, after all earlier writes and removals.
  void list_blobs(PartitionId partition_id, uint64_t shard,
                  std::function<void(Result<std::vector<std::string>>)> on_listed);

  /// Sets the nodes from which to fetch; the local node is ignored.
  void set_peers(PartitionId partition_id, std::vector<NodeId> node_ids);

  /// Returns the number of required, irreplaceable blobs not known to be durable on this node,
  /// except those that were required during their first write: the caller still holds their source.
  [[nodiscard]] size_t get_missing_count(PartitionId partition_id) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickarena
