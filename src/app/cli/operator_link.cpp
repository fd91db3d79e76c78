#include "app/cli/operator_link.hpp"

#include <spdlog/spdlog.h>

#include "app/local_cluster/cluster_directory.hpp"
#include "app/node/node.hpp"
#include "base/address.hpp"
#include "base/node_identity.hpp"

namespace tickarena::cli {
namespace {

constexpr Duration kReplyTimeout = 5s;

}  // namespace

Result<std::unique_ptr<OperatorLink>> OperatorLink::open(NodeConfig config) {
  // Link events would mix with the command's output.
  spdlog::set_level(spdlog::level::off);
  auto runtime = Runtime::create({.tls = {.mutual = get_mutual_tls_options(config)}});
  TICKARENA_RETURN_IF_ERROR(runtime);
  TICKARENA_RETURN_IF_ERROR(
      (*runtime)->resolve_host(parse_host_and_port(config.peer_address)->host));
  return std::make_unique<OperatorLink>(std::move(*runtime), std::move(config));
}

OperatorLink::OperatorLink(std::unique_ptr<Runtime> runtime, NodeConfig config)
    : runtime_(std::move(runtime)),
      config_(std::move(config)),
      network_(runtime_->get_environment(),
               NodeId{static_cast<uint32_t>(runtime_->get_environment().generate_random()) |
                      kOperatorNodeIdBit},
               config_.cluster.get_qualified_id(), get_peer_security(config_)) {
  network_.set_versions({.max = Release{}.get_newest_version()});
  network_.add_handler(Channel::kOperator, *this);
  network_.connect(config_.node_id, config_.peer_address);
}

void OperatorLink::on_peer_message(NodeId /*node_id*/, Channel /*channel*/, ByteView message) {
  reply_ = message;
}

Result<void> OperatorLink::exchange_messages(const pb::OperatorRequest& request,
                                             google::protobuf::MessageLite& reply) {
  reply_.reset();
  if (runtime_->run_until([&] { return network_.is_connected(config_.node_id); }, kReplyTimeout)) {
    network_.send(config_.node_id, Channel::kOperator, request);
    network_.flush();
    runtime_->run_until([&] { return reply_.has_value(); }, kReplyTimeout);
  }
  if (!reply_ || !reply.ParseFromString(*reply_)) {
    return make_error(ErrorCode::kTimeout, "{} {} does not answer at {}",
                      get_role_name(config_.role), config_.node_id, config_.peer_address);
  }
  return {};
}

}  // namespace tickarena::cli
