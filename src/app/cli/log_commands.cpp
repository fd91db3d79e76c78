#include "app/cli/log_commands.hpp"

#include <spdlog/spdlog.h>

#include <thread>

#include "app/cli/table.hpp"
#include "app/local_cluster/cluster_directory.hpp"
#include "app/node/node.hpp"
#include "base/address.hpp"
#include "base/config_file.hpp"
#include "base/node_identity.hpp"
#include "proto/operator.pb.h"
#include "runtime/runtime.hpp"

namespace tickarena::cli {
namespace {

constexpr Duration kReplyTimeout = 5s;

class SequencerLink final : private PeerHandler {
 public:
  static Result<std::unique_ptr<SequencerLink>> open(const std::string& config_file) {
    auto config = load_node_config(config_file);
    TICKARENA_RETURN_IF_ERROR(config);
    if (config->role != NodeRole::kSequencer) {
      return make_error(ErrorCode::kInvalidArgument, "{} has node.role = \"{}\", not a sequencer",
                        config_file, get_role_name(config->role));
    }
    auto runtime = Runtime::create({.tls = {.mutual = get_mutual_tls_options(*config)}});
    TICKARENA_RETURN_IF_ERROR(runtime);
    TICKARENA_RETURN_IF_ERROR(
        (*runtime)->resolve_host(parse_host_and_port(config->peer_address)->host));
    // Link events would mix with the command's output.
    spdlog::set_level(spdlog::level::off);
    return std::make_unique<SequencerLink>(std::move(*runtime), std::move(*config));
  }

  SequencerLink(std::unique_ptr<Runtime> runtime, NodeConfig config)
      : runtime_(std::move(runtime)),
        config_(std::move(config)),
        network_(runtime_->get_environment(),
                 NodeId{static_cast<uint32_t>(runtime_->get_environment().generate_random()) |
                        kOperatorNodeIdBit},
                 config_.cluster.get_qualified_id(), get_peer_security(config_)) {
    network_.add_handler(Channel::kOperator, *this);
    network_.connect(config_.node_id, config_.peer_address);
  }

  Result<pb::OperatorReply> send_request(const pb::OperatorRequest& request) {
    reply_.reset();
    if (runtime_->run_until([&] { return network_.is_connected(config_.node_id); },
                            kReplyTimeout)) {
      network_.send(config_.node_id, Channel::kOperator, request);
      network_.flush();
      runtime_->run_until([&] { return reply_.has_value(); }, kReplyTimeout);
    }
    if (!reply_) {
      return make_error(ErrorCode::kTimeout, "sequencer {} does not answer at {}", config_.node_id,
                        config_.peer_address);
    }
    return *reply_;
  }

 private:
  void on_peer_message(NodeId /*node_id*/, Channel /*channel*/, ByteView message) override {
    if (!reply_.emplace().ParseFromArray(message.data(), static_cast<int>(message.size()))) {
      reply_.reset();
    }
  }

  std::unique_ptr<Runtime> runtime_;
  NodeConfig config_;
  PeerNetwork network_;
  std::optional<pb::OperatorReply> reply_;
};

Result<std::vector<uint32_t>> select_partitions(SequencerLink& link,
                                                const RecoveryOptions& options) {
  if (options.partition_id) {
    return std::vector{*options.partition_id};
  }
  const auto reply = link.send_request({});
  TICKARENA_RETURN_IF_ERROR(reply);
  std::vector<uint32_t> partition_ids;
  for (const pb::LogMemberStatus& member : reply->members()) {
    if (member.leader_id() == 0) {
      partition_ids.push_back(member.partition_id());
    }
  }
  if (partition_ids.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "no partition of this sequencer lacks a leader");
  }
  return partition_ids;
}

Result<void> wait_for_leaders(SequencerLink& link) {
  const Instant deadline = std::chrono::steady_clock::now() + OperatorService::kDeclarationDuration;
  while (true) {
    const auto reply = link.send_request({});
    TICKARENA_RETURN_IF_ERROR(reply);
    const auto member = std::ranges::find(reply->members(), 0, &pb::LogMemberStatus::leader_id);
    if (member == reply->members().end()) {
      return {};
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(ErrorCode::kTimeout,
                        "partition_id={} still has no leader ({}); see `tickarena log status`",
                        member->partition_id(),
                        member->problem().empty() ? member->role() : member->problem());
    }
    std::this_thread::sleep_for(100ms);
  }
}

}  // namespace

Result<void> show_log_status(const std::string& config_file, bool prints_json) {
  const auto link = SequencerLink::open(config_file);
  TICKARENA_RETURN_IF_ERROR(link);
  const auto reply = (*link)->send_request({});
  TICKARENA_RETURN_IF_ERROR(reply);
  Json members = Json::array();
  for (const pb::LogMemberStatus& member : reply->members()) {
    members.push_back({{"partition_id", member.partition_id()},
                       {"role", member.role()},
                       {"term", member.term()},
                       {"leader_id", member.leader_id() == 0 ? Json() : Json(member.leader_id())},
                       {"voter_ids", member.voter_ids()},
                       {"last_index", member.last_index()},
                       {"commit_index", member.commit_index()},
                       {"problem", member.problem()}});
  }
  if (prints_json) {
    fmt::print("{}\n", members.dump());
  } else {
    print_table(members, {"partition_id", "role", "term", "leader_id", "voter_ids", "last_index",
                          "commit_index", "problem"});
  }
  return {};
}

Result<void> declare_lost(const std::string& config_file, const RecoveryOptions& options,
                          bool prints_json) {
  const auto link = SequencerLink::open(config_file);
  TICKARENA_RETURN_IF_ERROR(link);
  pb::OperatorRequest request;
  request.mutable_declare_lost()->mutable_node_ids()->Add(options.lost_node_ids.begin(),
                                                          options.lost_node_ids.end());
  request.mutable_declare_lost()->set_accepts_data_loss(options.accepts_data_loss);
  const auto reply = (*link)->send_request(request);
  TICKARENA_RETURN_IF_ERROR(reply);
  if (reply->is_refused()) {
    return make_error(ErrorCode::kInvalidArgument, "{}", reply->description());
  }
  if (options.accepts_data_loss) {
    TICKARENA_RETURN_IF_ERROR(wait_for_leaders(**link));
  }
  if (prints_json) {
    const Json result = {{"outcome", options.accepts_data_loss ? "resumed" : "dry_run"},
                         {"description", reply->description()}};
    fmt::print("{}\n", result.dump());
  } else {
    fmt::print("{}\n\n{}\n", reply->description(),
               options.accepts_data_loss
                   ? "The partitions of this sequencer have resumed."
                   : "Nothing was changed. To proceed, repeat with --accept-data-loss.");
  }
  return {};
}

Result<void> force_recovery(const std::string& config_file, const RecoveryOptions& options,
                            bool prints_json) {
  const auto link = SequencerLink::open(config_file);
  TICKARENA_RETURN_IF_ERROR(link);
  const auto partition_ids = select_partitions(**link, options);
  TICKARENA_RETURN_IF_ERROR(partition_ids);
  Json results = Json::array();
  size_t refused_count = 0;
  for (const uint32_t partition_id : *partition_ids) {
    pb::OperatorRequest request;
    request.mutable_force_recovery()->set_partition_id(partition_id);
    request.mutable_force_recovery()->set_accepts_data_loss(options.accepts_data_loss);
    const auto reply = (*link)->send_request(request);
    TICKARENA_RETURN_IF_ERROR(reply);
    refused_count += reply->is_refused() ? 1 : 0;
    const char* success = options.accepts_data_loss ? "recovered" : "dry_run";
    results.push_back({{"partition_id", partition_id},
                       {"outcome", reply->is_refused() ? "refused" : success},
                       {"description", reply->description()}});
  }
  if (prints_json) {
    fmt::print("{}\n", results.dump());
  } else {
    print_table(results, {"partition_id", "outcome", "description"});
    if (!options.accepts_data_loss) {
      fmt::print("\nNothing was changed. To proceed, repeat with --accept-data-loss.\n");
    }
  }
  if (refused_count > 0) {
    return make_error(ErrorCode::kInvalidArgument, "the sequencer refused {} of {} partitions",
                      refused_count, partition_ids->size());
  }
  return {};
}

}  // namespace tickarena::cli
