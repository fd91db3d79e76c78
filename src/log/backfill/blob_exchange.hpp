#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "log/storage/blob_file.hpp"
#include "net/peer_network.hpp"
#include "proto/blob.pb.h"

namespace tickarena {

struct BlobQuery {
  BlobKey key;
  /// The requester's log generation.
  uint64_t generation = 0;
  /// A log generation whose quarantined copy of the blob is valid.
  std::optional<uint64_t> inherited_generation;
};

struct FetchResult {
  /// The whole verified blob file, or empty if no node supplied it.
  Bytes file;
  /// The answers of the nodes that were asked in vain.
  std::map<NodeId, pb::BlobAbsence> absences;
  /// Set if one of those nodes knows the generation from which the blob is inherited.
  std::optional<uint64_t> inherited_generation;
};

/// Copies blob files between nodes over Channel::kBlob.
class BlobExchange final : private PeerHandler, private Poller {
 public:
  using FetchCallback = std::function<void(FetchResult)>;
  using Responder = std::function<void(pb::BlobResponse)>;
  using QueryHandler = std::function<void(const BlobQuery&, Responder)>;

  /// Answers the requests of peers through `answer_query`.
  BlobExchange(Environment& environment, PeerNetwork& network, QueryHandler answer_query);

  /// Asks the connected ones of `node_ids` one at a time, from a random one on. Never calls back
  /// inline.
  void fetch_file(BlobQuery query, std::vector<NodeId> node_ids, FetchCallback callback);

 private:
  struct Fetch {
    BlobQuery query;
    /// The last one is being asked.
    std::vector<NodeId> node_ids;
    FetchCallback callback;
    FetchResult result;
    Instant deadline;
  };

  void on_peer_disconnected(NodeId node_id, CloseReason reason) override;
  void on_peer_message(NodeId node_id, Channel channel, ByteView message) override;
  Instant poll() override;

  void send_request(Fetch fetch);
  void answer_request(NodeId node_id, const pb::BlobRequest& request);
  /// Ends the request, and asks the next node unless `response` has an intact file.
  void finish_request(uint64_t request_id, pb::BlobResponse response);
  [[nodiscard]] Instant get_deadline(const Fetch& fetch) const;

  Environment& environment_;
  PeerNetwork& network_;
  QueryHandler answer_query_;
  /// By request id.
  std::map<uint64_t, Fetch> fetches_;
  /// Of each node that has delivered a file after its request's deadline.
  std::map<NodeId, Instant> queue_deadlines_;
  uint64_t next_request_id_;
};

}  // namespace tickarena
