#pragma once

#include <memory>
#include <optional>

#include "base/node_config.hpp"
#include "net/peer_network.hpp"
#include "proto/operator.pb.h"
#include "runtime/runtime.hpp"

namespace tickarena::cli {

/// The command line's link to one running node, which it opens with that node's certificate.
class OperatorLink final : private PeerHandler {
 public:
  static Result<std::unique_ptr<OperatorLink>> open(NodeConfig config);

  OperatorLink(std::unique_ptr<Runtime> runtime, NodeConfig config);

  /// Fails with kTimeout if the node does not answer.
  template <typename Reply = pb::OperatorReply>
  Result<Reply> send_request(const pb::OperatorRequest& request) {
    Reply reply;
    return exchange_messages(request, reply).map([&] { return std::move(reply); });
  }

 private:
  void on_peer_message(NodeId node_id, Channel channel, ByteView message) override;

  Result<void> exchange_messages(const pb::OperatorRequest& request,
                                 google::protobuf::MessageLite& reply);

  std::unique_ptr<Runtime> runtime_;
  NodeConfig config_;
  PeerNetwork network_;
  std::optional<Bytes> reply_;
};

}  // namespace tickarena::cli
