#pragma once

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "net/http_client.hpp"
#include "proto/arena.pb.h"
#include "proto/session.pb.h"
#include "roles/gateway/gateway.hpp"
#include "roles/sequencer/state/directory_state.hpp"
#include "support/simulation.hpp"

namespace tickarena {

inline constexpr PartitionId kFirstPartition{1};
inline constexpr PartitionId kSecondPartition{2};
/// Owned by the teachers "ada" and "bob".
inline constexpr ArenaId kArena = make_arena_id(kFirstPartition, 1);
inline constexpr ArenaId kOtherArena = make_arena_id(kSecondPartition, 1);

/// Stands in for the controller and the leader of both partitions. It serves arena requests from a
/// table and acknowledges each command at the tick that equals 100 plus its sequence.
class ScriptedSequencer final : private PeerHandler {
 public:
  explicit ScriptedSequencer(Environment& environment);

  void publish_map();
  void set_leadership(bool is_leader);
  void resign_partition(PartitionId id) { cluster_.announce_leadership(id, term_, false); }
  void resign_controller() { cluster_.announce_leadership(kControllerPartitionId, term_, false); }
  void close_session(uint64_t handle, ErrorCode code);

  bool is_answering = true;
  bool is_controller_answering = true;
  /// The second partition refuses to act as a home.
  bool is_second_home_rebuilding = false;
  /// This many further tickets are fenced right after their issue.
  int fenced_ticket_count = 0;
  /// Refuses every arena request.
  bool is_overloaded = false;
  /// If set, it answers every arena request except those for the owner directory.
  std::function<pb::ArenaResponse(const pb::ArenaRequest&)> answer_request;
  /// The load of every node in the next map.
  pb::NodeLoad load;
  /// The further fields of the first partition in the next map.
  pb::PartitionEntry first_partition;
  /// Of the next map.
  bool has_second_partition = true;
  ClusterVersion cluster_version = kFirstClusterVersion;
  std::set<std::string> revoked_subjects;
  std::map<ArenaId, pb::ArenaDescription> arenas;
  /// Omits the requests for the owner directory.
  std::vector<pb::ArenaRequest> arena_requests;
  /// All session requests so far.
  pb::SessionRequestBatch session_requests;

 private:
  void on_peer_message(NodeId node_id, Channel channel, ByteView message) override;
  pb::ArenaResponse serve_arena_request(const pb::ArenaRequest& request);
  /// Answers from one index for both partitions, to which it first adds `arenas`.
  pb::ArenaResponse serve_directory_request(pb::ArenaRequest request);
  pb::ArenaDescription& add_arena(ArenaId arena_id, const std::string& name,
                                  const std::string& owner);

  DirectoryState directory_{kFirstPartition};
  std::map<PartitionId, ArenaIdAllocator> id_allocators_;
  PeerNetwork network_;
  ClusterClient cluster_;
  Term term_;
  uint64_t map_sequence_ = 0;
};

struct ApiResponse {
  unsigned status = 0;
  nlohmann::json json;
  HttpResponse raw;

  [[nodiscard]] std::string get_error_code() const { return json.at("error").at("code"); }
};

class GatewayFixture : public testing::Test {
 protected:
  GatewayFixture();

  std::string sign_token(Role role, std::optional<ArenaId> arena_id, const std::string& subject,
                         std::chrono::seconds time_to_live = 1h);
  ApiResponse send_request(const HttpRequest& request);
  ApiResponse call_api(const std::string& token, const std::string& method,
                       const std::string& target, const Bytes& body = {});

  Simulation simulation;
  SimulatedMachine& sequencer_machine = simulation.add_machine("sequencer");
  SimulatedMachine& gateway_machine = simulation.add_machine("gateway");
  SimulatedMachine& client_machine = simulation.add_machine("client");
  Environment& client_environment = client_machine.start_process();
  HttpClient& http_client = client_machine.emplace<HttpClient>(client_environment);
  ScriptedSequencer& sequencer =
      sequencer_machine.emplace<ScriptedSequencer>(sequencer_machine.start_process());
  TokenAuthority authority = TokenAuthority::create(std::string(32, 'k'), "test").value();
};

}  // namespace tickarena
