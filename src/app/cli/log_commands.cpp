#include "app/cli/log_commands.hpp"

#include <thread>

#include "app/cli/operator_link.hpp"
#include "app/cli/table.hpp"
#include "app/local_cluster/cluster_directory.hpp"
#include "app/node/operator_service.hpp"

namespace tickarena::cli {
namespace {

Result<std::unique_ptr<OperatorLink>> open_sequencer_link(const std::string& config_file) {
  auto config = load_own_config(config_file);
  TICKARENA_RETURN_IF_ERROR(config);
  if (config->role != NodeRole::kSequencer) {
    return make_error(ErrorCode::kInvalidArgument, "{} has node.role = \"{}\", not a sequencer",
                      config_file, get_role_name(config->role));
  }
  return OperatorLink::open(std::move(*config));
}

Result<std::vector<uint32_t>> select_partitions(OperatorLink& link,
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

Result<void> wait_for_leaders(OperatorLink& link) {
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
  const auto link = open_sequencer_link(config_file);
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
  const auto link = open_sequencer_link(config_file);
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
  const auto link = open_sequencer_link(config_file);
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
