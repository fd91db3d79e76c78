#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "net/peer_network.hpp"

namespace tickarena {

enum class BlobKind {
  /// History, scenes and experiments. The member is degraded while it lacks one.
  kIrreplaceable,
  /// Checkpoints. Fetched like the others, but nothing waits for one.
  kRecomputable,
};

/// The immutable files that a partition's replicated state refers to, on one member.
///
/// The state machine declares which blobs it requires. The store fetches from the other members
/// each required blob that is absent or damaged, and rereads all blobs in the background to find
/// damage. A name must determine its content on every member (up to compression), and must be a
/// valid file name that does not end in ".tmp".
///
/// Callbacks run on the event loop, never from inside a call to this class.
class BlobStore {
 public:
  /// Lists the stored blobs, blocking.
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

  /// Declares that the replicated state refers to the blob. Unless it is present or store() is
  /// called for it in the same iteration of the event loop, it is fetched from a peer.
  void require(PartitionId partition_id, const std::string& name, BlobKind kind);
  /// Withdraws the requirement and deletes the blob.
  void remove(PartitionId partition_id, const std::string& name);
  /// Withdraws all requirements and deletes nothing. Call before loading a snapshot.
  void clear_requirements(PartitionId partition_id);
  /// Deletes the blobs that are not required and that this process did not store(). Call only
  /// when the state is known to be current: an old state would lose blobs of newer entries.
  void remove_unrequired(PartitionId partition_id);
  /// Deletes all blobs of a partition that this node has left.
  void remove_partition(PartitionId partition_id);

  /// Sets the nodes from which to fetch; the local node is ignored.
  void set_peers(PartitionId partition_id, std::vector<NodeId> node_ids);

  /// Returns the number of required kIrreplaceable blobs that are not durable on this node.
  [[nodiscard]] size_t get_missing_count(PartitionId partition_id) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickarena
