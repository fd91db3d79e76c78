#pragma once

#include <functional>
#include <map>
#include <vector>

#include "log/storage/blob_file.hpp"
#include "net/peer_network.hpp"

namespace tickarena {

/// Copies blob files between nodes over Channel::kBlob.
class BlobExchange final : private PeerHandler, private Poller {
 public:
  /// Receives a whole verified blob file.
  using FileCallback = std::function<void(Result<Bytes> file)>;
  using LocalReader = std::function<void(const BlobKey&, FileCallback)>;

  /// Answers the requests of peers through `read_local_file`.
  BlobExchange(Environment& environment, PeerNetwork& network, LocalReader read_local_file);

  /// Asks `node_ids` one at a time, from a random one on. Fails with kUnavailable if none of the
  /// connected ones has an intact copy. Never calls back inline.
  void fetch_file(BlobKey key, std::vector<NodeId> node_ids, FileCallback callback);

 private:
  struct Fetch {
    BlobKey key;
    /// The last one is being asked.
    std::vector<NodeId> node_ids;
    FileCallback callback;
    Instant deadline;
  };

  void on_peer_disconnected(NodeId node_id, CloseReason reason) override;
  void on_peer_message(NodeId node_id, Channel channel, ByteView message) override;
  Instant poll() override;

  void send_request(Fetch fetch);
  void answer_request(NodeId node_id, uint64_t request_id, const BlobKey& key);
  /// Ends the request, and asks the next node unless `file` is intact.
  void finish_request(uint64_t request_id, Bytes file);

  Environment& environment_;
  PeerNetwork& network_;
  LocalReader read_local_file_;
  /// By request id, and so in order of deadline.
  std::map<uint64_t, Fetch> fetches_;
  uint64_t next_request_id_;
};

}  // namespace tickarena
