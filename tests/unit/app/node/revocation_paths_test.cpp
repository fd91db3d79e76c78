#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "classroom_cluster.hpp"
#include "cluster/auth/token_keys.hpp"
#include "simulation/formats/command.hpp"
#include "support/stream_recorder.hpp"

namespace tickarena {
namespace {

using Nodes = ClassroomCluster::Nodes;

constexpr std::string_view kSecondKey = "0123456789abcdef0123456789abcdef";
constexpr const char* kSubject = "ada";

/// The parameters are whether the map is sparse, and whether kSecondKey is deleted instead of
/// kSubject being revoked.
class RevocationPaths : public testing::TestWithParam<std::tuple<bool, bool>> {
 protected:
  static dst::ClusterShape make_shape() {
    dst::ClusterShape shape{.sequencer_count = 9, .router_count = 2, .gateway_count = 24};
    shape.resources.controller_options.partitions_per_sequencer = 1;
    shape.resources.controller_options.dense_node_count_max = std::get<0>(GetParam()) ? 0 : 64;
    return shape;
  }

  RevocationPaths() {
    const std::string keys =
        fmt::format("{}\n{}\n", test_.cluster.get_shape().resources.token_key, kSecondKey);
    for (const dst::SimulatedNode& node : test_.cluster.get_nodes()) {
      if (serves_clients(node.config.role)) {
        EXPECT_TRUE(node.node->find_token_authority()->set_keys(keys, {}));
      }
    }
    test_.simulation.run_for(2s);
    change_key(pb::KEY_ACTION_ENABLE);
    // The links of the start close.
    test_.simulation.run_for(12s);
  }

  void change_key(pb::KeyAction action) {
    pb::KeyChange change;
    change.set_action(action);
    change.set_fingerprint(compute_fingerprint(parse_key_file(kSecondKey).value().front()));
    std::optional<Result<void>> result;
    sequencers_[0]->node->get_cluster().send_key_change(
        change, [&](const Result<void>& reply) { result = reply; });
    sequencers_[0]->machine->request_poll();
    test_.run_until([&] { return result.has_value(); });
    EXPECT_TRUE(result.value()) << result.value().error().message;
  }

  /// Returns a token that revoke_tokens() ends.
  [[nodiscard]] std::string sign_token(Role role, std::optional<ArenaId> arena_id = {}) const {
    return TokenAuthority::create(kSecondKey, sequencers_[0]->config.cluster.id)
        .value()
        .sign_token({role, arena_id, kSubject, test_.client_environment.get_wall_time() + 1h})
        .value();
  }

  HttpResponse send_admin_request(HttpRequest request) {
    return test_.send_request(*gateways_[0],
                              test_.cluster.sign_token(Role::kAdmin, std::nullopt, "admin"),
                              std::move(request));
  }

  void revoke_tokens() {
    if (std::get<1>(GetParam())) {
      change_key(pb::KEY_ACTION_DELETE);
    } else {
      const Bytes body = fmt::format(R"({{"subject": "{}"}})", kSubject);
      EXPECT_EQ(send_admin_request({"POST", "/v1/revocations", {}, body}).status, 201);
    }
  }

  void set_cut(const Nodes& nodes, const Nodes& peers, bool is_cut) {
    test_.set_blocked(nodes, peers, is_cut);
    test_.set_blocked(peers, nodes, is_cut);
  }

  ClassroomCluster test_{1, make_shape(), 1};
  Nodes sequencers_ = test_.cluster.select_nodes(NodeRole::kSequencer);
  Nodes hosts_{sequencers_.begin(), sequencers_.begin() + 3};
  Nodes other_sequencers_{sequencers_.begin() + 3, sequencers_.end()};
  Nodes gateways_ = test_.cluster.select_nodes(NodeRole::kGateway);
};

TEST_P(RevocationPaths, RequestsThatWaitAtAReconnectingGatewayAreRefused) {
  const std::string teacher = sign_token(Role::kTeacher);
  const std::string admin = sign_token(Role::kAdmin);
  const HttpRequest creation{"POST", "/v1/arenas", {}, R"({"name": "arena", "scene": {}})"};
  const HttpResponse created = test_.send_request(*gateways_[0], teacher, creation);
  ASSERT_EQ(created.status, 201) << created.body;
  const uint64_t arena_id = nlohmann::json::parse(created.body).at("id");
  const std::string path = fmt::format("/v1/arenas/{}", arena_id);
  const std::vector<std::pair<std::string, HttpRequest>> requests = {
      {teacher, {"POST", path + "/join"}},
      {teacher, {"POST", path + "/links", {}, R"({"role": "teacher"})"}},
      {teacher, {"DELETE", path}},
      {teacher, {"GET", "/v1/arenas"}},
      {teacher, creation},
      {admin, {"GET", fmt::format("/v1/backup/data?arena_id={}", arena_id)}},
      {admin, {"POST", "/v1/restore/reservation?partition_id=1&serial_number=9"}},
      {admin,
       {"POST",
        "/v1/tokens",
        {},
        fmt::format(R"({{"role": "teacher", "arena_id": {}}})", arena_id)}},
      {admin, {"POST", "/v1/revocations", {}, R"({"subject": "admin"})"}},
      {admin, {"POST", "/v1/nodes/10/drain"}}};
  const Nodes cut_gateways(gateways_.begin() + 1, gateways_.end());
  set_cut(cut_gateways, sequencers_, true);
  revoke_tokens();
  test_.simulation.run_for(7s);
  std::vector<std::shared_ptr<std::optional<HttpResponse>>> responses;
  responses.reserve(requests.size());
  for (size_t index = 0; index < requests.size(); ++index) {
    responses.push_back(
        test_.start_request(*cut_gateways[index], requests[index].first, requests[index].second));
  }
  test_.simulation.run_for(200ms);
  set_cut(cut_gateways, other_sequencers_, false);
  test_.simulation.run_for(3s);
  set_cut(cut_gateways, hosts_, false);
  for (size_t index = 0; index < requests.size(); ++index) {
    test_.run_until([&] { return responses[index]->has_value(); });
    EXPECT_EQ(responses[index]->value().status, 401)
        << requests[index].second.method << ' ' << requests[index].second.target;
  }
  const HttpResponse list = send_admin_request({"GET", "/v1/arenas"});
  ASSERT_EQ(list.status, 200);
  EXPECT_EQ(nlohmann::json::parse(list.body).at("arenas").size(), 2);
  EXPECT_EQ(send_admin_request({"GET", path}).status, 200);
  EXPECT_THAT(send_admin_request({"GET", "/v1/nodes/10/drain"}).body,
              testing::HasSubstr("in_service"));
}

TEST_P(RevocationPaths, IdleGatewaysThatAreCutFromTheControllerLearnOfIt) {
  const Nodes cut_gateways(gateways_.begin() + 1, gateways_.end());
  set_cut(cut_gateways, hosts_, true);
  test_.simulation.run_for(5s);
  revoke_tokens();
  test_.simulation.run_for(3s);
  for (const dst::SimulatedNode* gateway : cut_gateways) {
    EXPECT_FALSE(gateway->node->find_token_authority()->verify_token(
        sign_token(Role::kTeacher), test_.client_environment.get_wall_time()))
        << gateway->machine->get_host();
  }
}

TEST_P(RevocationPaths, LinkThatIsBeingStoredIsNotSigned) {
  const PartitionId partition_id = get_partition_id(test_.arena_ids[0]);
  const Bytes body = fmt::format(R"({{"role": "teacher", "arena_id": {}}})", test_.arena_ids[0]);
  dst::SimulatedNode* gateway = gateways_[1];
  // The arena's leader answers after the revocation.
  Nodes members;
  for (const uint32_t node_id :
       gateway->node->get_cluster().find_partition(partition_id)->desired_node_ids()) {
    members.push_back(sequencers_.at(node_id - 1));
  }
  ASSERT_THAT(members, testing::Not(testing::Contains(testing::AnyOfArray(hosts_))));
  for (dst::SimulatedNode* member : members) {
    member->machine->set_paused(true);
  }
  const auto response =
      test_.start_request(*gateway, sign_token(Role::kAdmin), {"POST", "/v1/tokens", {}, body});
  test_.simulation.run_for(200ms);
  // The paused members keep the revocation of a subject from being confirmed.
  std::shared_ptr<std::optional<HttpResponse>> revocation;
  if (std::get<1>(GetParam())) {
    revoke_tokens();
  } else {
    revocation = test_.start_request(
        *gateways_[0], test_.cluster.sign_token(Role::kAdmin, std::nullopt, "admin"),
        {"POST", "/v1/revocations", {}, fmt::format(R"({{"subject": "{}"}})", kSubject)});
    test_.run_until([&] { return gateway->node->get_cluster().get_map().revocations_size() == 1; });
  }
  ASSERT_FALSE(response->has_value());
  for (dst::SimulatedNode* member : members) {
    member->machine->set_paused(false);
  }
  test_.run_until([&] { return response->has_value(); });
  EXPECT_EQ(response->value().status, 401) << response->value().body;
  if (revocation) {
    test_.run_until([&] { return revocation->has_value(); });
    EXPECT_EQ(revocation->value().status, 201);
  }
}

TEST_P(RevocationPaths, OnlyALinkIsIssuedWithoutTheController) {
  for (dst::SimulatedNode* host : hosts_) {
    host->machine->set_paused(true);
  }
  test_.simulation.run_for(3s);
  const auto request_token = [&](std::string_view subject_field) {
    const Bytes body = fmt::format(R"({{"role": "student", "arena_id": {}{}}})", test_.arena_ids[0],
                                   subject_field);
    return send_admin_request({"POST", "/v1/tokens", {}, body}).status;
  };
  EXPECT_EQ(request_token(""), 201);
  EXPECT_EQ(request_token(R"(, "subject": "grace")"), 503);
}

TEST_P(RevocationPaths, PauseCountsAsTimeWithoutASequencer) {
  dst::SimulatedNode* gateway = gateways_[1];
  gateway->machine->set_paused(true);
  test_.simulation.run_for(61s);
  set_cut({gateway}, sequencers_, true);
  gateway->machine->set_paused(false);
  test_.simulation.run_for(100ms);
  const HttpRequest request{"GET", "/v1/revocations"};
  EXPECT_EQ(test_.send_request(*gateway, sign_token(Role::kAdmin), request).status, 503);
  set_cut({gateway}, sequencers_, false);
  test_.simulation.run_for(3s);
  EXPECT_EQ(test_.send_request(*gateway, sign_token(Role::kAdmin), request).status, 200);
}

TEST_P(RevocationPaths, ImportInProgressEnds) {
  const std::string path = fmt::format("/v1/arenas/{}/experiments", test_.arena_ids[0]);
  ASSERT_EQ(send_admin_request({"POST", path, {}, R"({"name": "run"})"}).status, 201);
  const Bytes file = send_admin_request({"GET", path + "/1/file"}).body;
  auto& client = test_.client_machine.emplace<StreamRecorder>(test_.client_environment);
  const StreamId stream_id = client.connect(gateways_[1]->config.client.listen_address);
  client.send(
      stream_id,
      fmt::format("POST /v1/experiments HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {}\r\n"
                  "Content-Length: {}\r\n\r\n{}",
                  sign_token(Role::kTeacher), file.size(), file.substr(0, file.size() - 1)));
  test_.simulation.run_for(1s);
  const Bytes& response = client.get_stream(stream_id).received;
  ASSERT_EQ(response, "");
  revoke_tokens();
  test_.simulation.run_for(1s);
  client.send(stream_id, file.substr(file.size() - 1));
  test_.run_until([&] { return !response.empty(); });
  EXPECT_THAT(response, testing::StartsWith("HTTP/1.1 401"));
  const HttpResponse list = send_admin_request({"GET", "/v1/arenas"});
  EXPECT_EQ(nlohmann::json::parse(list.body).at("arenas").size(), 1);
}

/// A student of a router whose outage overlaps the revocation.
class RevokedStudent : public RevocationPaths {
 protected:
  RevokedStudent() {
    test_.run_until(
        [&] { return !student_.updates.empty() && !student_.acknowledgement_times.empty(); });
    test_.simulation.run_for(8s);
  }

  /// `end_outage` runs `delay` after the revocation.
  void expect_no_service_after_outage(Duration delay, const Task& end_outage) {
    revoke_tokens();
    test_.simulation.run_for(delay - 1s);
    // The student of the other router has seen the newest tick.
    const Tick revoked_tick = test_.students.front()->updates.back().header.tick;
    const size_t acknowledged_count = student_.acknowledgement_times.size();
    test_.simulation.run_for(1s);
    end_outage();
    for (int count = 0; count < 50 && student_.client.submit_command(world::encode_command(
                                          world::ForceCommand{.duration_ticks = 3}));
         ++count) {
      test_.client_machine.request_poll();
      test_.simulation.run_for(40ms);
    }
    test_.run_until(
        [&] { return student_.client.get_view_status() == client::ViewStatus::kFailed; });
    EXPECT_LE(student_.updates.back().header.tick.value, revoked_tick.value);
    EXPECT_EQ(student_.acknowledgement_times.size(), acknowledged_count);
  }

  dst::SimulatedNode* router_ = test_.cluster.select_nodes(NodeRole::kRouter).back();
  Nodes simulators_ = test_.cluster.select_nodes(NodeRole::kSimulator);
  RecordingStudent& student_ =
      test_.connect_student(sign_token(Role::kStudent, test_.arena_ids[0]), *router_);
};

TEST_P(RevokedStudent, GetsNothingFromARouterThatWasCutOff) {
  set_cut({router_}, sequencers_, true);
  set_cut({router_}, simulators_, true);
  expect_no_service_after_outage(4s, [&] {
    set_cut({router_}, simulators_, false);
    set_cut({router_}, other_sequencers_, false);
  });
}

TEST_P(RevokedStudent, GetsNothingFromARouterThatWasPaused) {
  router_->machine->set_paused(true);
  expect_no_service_after_outage(4s, [&] {
    set_cut({router_}, sequencers_, true);
    router_->machine->set_paused(false);
    test_.simulation.run_for(700ms);
    set_cut({router_}, sequencers_, false);
  });
}

TEST_P(RevokedStudent, GetsNoFramesFromARouterWithoutItsLeader) {
  set_cut({router_}, sequencers_, true);
  expect_no_service_after_outage(4500ms, [&] { set_cut({router_}, sequencers_, false); });
}

TEST_P(RevokedStudent, GetsFramesForAtMostASecondAfterACut) {
  set_cut({router_}, sequencers_, true);
  const Instant cut_time = test_.simulation.get_time();
  const Tick cut_tick = student_.updates.back().header.tick;
  test_.simulation.run_for(5s);
  EXPECT_LE(student_.updates.back().header.tick.value, cut_tick.value + kTicksPerSecond);
  set_cut({router_}, sequencers_, false);
  test_.run_until([&] { return student_.update_times.back() > cut_time + 5s; });
}

TEST_P(RevokedStudent, KeepsItsViewWhileThePathToTheLeaderFlaps) {
  const NodeId leader_id =
      router_->node->get_cluster().find_leader(get_partition_id(test_.arena_ids[0])).value();
  const Nodes leader{sequencers_.at(leader_id.value - 1)};
  const size_t first_index = student_.update_times.size();
  // Each tunnel doubles the delay of the next one.
  for (int count = 0; count < 8; ++count) {
    test_.set_blocked(leader, {router_});
    test_.simulation.run_for(3s);
    test_.set_blocked(leader, {router_}, false);
    test_.simulation.run_for(6130ms);
  }
  std::vector<Instant> times = student_.update_times;
  times.push_back(test_.simulation.get_time());
  Duration longest_gap{};
  for (size_t index = first_index; index < times.size(); ++index) {
    longest_gap = std::max(longest_gap, times[index] - times[index - 1]);
  }
  EXPECT_LT(longest_gap / 1ms, 400);
}

/// The members of the arena's partition, none of which hosts the controller, lose the other
/// sequencers.
class SplitNetwork : public RevocationPaths {
 protected:
  [[nodiscard]] Nodes list_members() const {
    Nodes members;
    for (const uint32_t node_id : gateways_[0]
                                      ->node->get_cluster()
                                      .find_partition(get_partition_id(test_.arena_ids[0]))
                                      ->desired_node_ids()) {
      members.push_back(sequencers_.at(node_id - 1));
    }
    return members;
  }

  /// `far_nodes` stay with those members.
  void split_network(Nodes far_nodes) {
    std::ranges::copy(list_members(), std::back_inserter(far_nodes));
    isolate_nodes(std::move(far_nodes));
  }

  void isolate_nodes(Nodes far_nodes) {
    near_nodes_.clear();
    for (dst::SimulatedNode& node : test_.cluster.get_nodes()) {
      if (std::ranges::count(far_nodes, &node) == 0) {
        near_nodes_.push_back(&node);
      }
    }
    far_nodes_ = std::move(far_nodes);
    set_cut(far_nodes_, near_nodes_, true);
  }

  HttpResponse revoke_subject() {
    return send_admin_request(
        {"POST", "/v1/revocations", {}, fmt::format(R"({{"subject": "{}"}})", kSubject)});
  }

  int list_links(const std::string& token) {
    const std::string path = fmt::format("/v1/arenas/{}/links", test_.arena_ids[0]);
    return test_.send_request(*gateways_[1], token, {"GET", path}).status;
  }

  Nodes near_nodes_;
  Nodes far_nodes_;
};

TEST_P(SplitNetwork, RevocationIsConfirmedOnlyOnceNoNodeCanServeTheSubject) {
  const std::string token = sign_token(Role::kAdmin);
  split_network({gateways_[1]});
  const HttpResponse response = revoke_subject();
  EXPECT_EQ(response.status, 504);
  EXPECT_THAT(response.body, testing::HasSubstr("not confirmed"));
  EXPECT_EQ(test_.send_request(*gateways_[0], token, {"GET", "/v1/revocations"}).status, 401);
  set_cut(far_nodes_, near_nodes_, false);
  EXPECT_EQ(revoke_subject().status, 201);
  EXPECT_EQ(list_links(token), 401);
}

TEST_P(SplitNetwork, RevocationIsNotConfirmedWhileTheMembersAreUnknown) {
  const std::string token = sign_token(Role::kAdmin);
  split_network({gateways_[1]});
  for (dst::SimulatedNode* host : hosts_) {
    host->machine->kill_process();
  }
  test_.cluster.start_all_nodes();
  // The controller plans other members for the partition, and no leader reports the real ones.
  const auto is_near_node = [&](uint32_t node_id) {
    return std::ranges::count(near_nodes_, sequencers_.at(node_id - 1)) > 0;
  };
  test_.run_until(
      [&] {
        const pb::ClusterMap& map = gateways_[0]->node->get_cluster().get_map();
        return std::ranges::all_of(map.partitions(), [&](const pb::PartitionEntry& partition) {
          return std::ranges::count_if(partition.desired_node_ids(), is_near_node) >= 2;
        });
      },
      5min);
  const HttpResponse response = revoke_subject();
  EXPECT_EQ(response.status, 504);
  EXPECT_THAT(response.body, testing::HasSubstr("not confirmed"));
  set_cut(far_nodes_, near_nodes_, false);
  EXPECT_EQ(revoke_subject().status, 201);
  EXPECT_EQ(list_links(token), 401);
}

TEST_P(SplitNetwork, RevocationIsNotConfirmedWhileAGatewayCouldRestartBeyondTheSplit) {
  const std::string token = sign_token(Role::kAdmin);
  split_network({});
  EXPECT_EQ(revoke_subject().status, 504);
  set_cut(far_nodes_, near_nodes_, false);
  EXPECT_EQ(revoke_subject().status, 201);
  EXPECT_EQ(list_links(token), 401);
}

TEST_P(SplitNetwork, RevocationIsNotConfirmedAfterTheMapHasDroppedTheFarGateway) {
  split_network({gateways_[1]});
  test_.simulation.run_for(5s);
  const std::string path = fmt::format("/v1/nodes/{}", gateways_[1]->config.node_id);
  // The controller removes it by itself after an hour.
  ASSERT_LT(send_admin_request({"POST", path + "/drain"}).status, 300);
  const HttpResponse removal = send_admin_request({"DELETE", path});
  ASSERT_LT(removal.status, 300) << removal.body;
  EXPECT_EQ(revoke_subject().status, 504);
}

/// One member of the arena's partition and a gateway lose all other nodes.
class RestartBeyondSplit : public SplitNetwork {
 protected:
  RestartBeyondSplit() {
    isolate_nodes({members_[0], gateways_[1]});
    test_.simulation.run_for(5s);
  }

  Nodes members_ = list_members();
};

TEST_P(RestartBeyondSplit, MembersThatConfirmedARevocationBringItAlong) {
  const std::string token = sign_token(Role::kAdmin);
  revoke_tokens();
  test_.simulation.run_for(1s);
  for (dst::SimulatedNode* member : std::span(members_).subspan(1)) {
    member->machine->kill_process();
  }
  test_.simulation.get_network().heal();
  split_network({gateways_[1]});
  test_.cluster.start_all_nodes();
  test_.simulation.run_for(15s);
  ASSERT_NE(test_.cluster.find_leader(get_partition_id(test_.arena_ids[0])), nullptr);
  EXPECT_EQ(list_links(token), 401);
}

TEST_P(RestartBeyondSplit, MemberThatCannotStoreARevocationDoesNotConfirmIt) {
  members_[1]->machine->get_disk().set_full(true);
  const HttpResponse response = revoke_subject();
  EXPECT_EQ(response.status, 504);
  EXPECT_THAT(response.body, testing::HasSubstr("could not write it to its disk"));
  members_[1]->machine->get_disk().set_full(false);
  EXPECT_EQ(revoke_subject().status, 201);
}

TEST_P(RestartBeyondSplit, MemberWhoseWriteStallsDoesNotConfirmARevocation) {
  members_[1]->machine->set_disk_task_delay(1min);
  const HttpResponse response = revoke_subject();
  EXPECT_EQ(response.status, 504);
  EXPECT_THAT(response.body, testing::HasSubstr("could not write it to its disk"));
}

TEST_P(SplitNetwork, UnconfirmedRevocationHoldsBeyondTheSplit) {
  const std::string token = sign_token(Role::kAdmin);
  split_network({gateways_[1]});
  revoke_subject();
  // Expected to fail: journal/revocation-in-a-split.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(list_links(token), 200), "list_links");
}

TEST_P(RevocationPaths, SteadyStreamOfRevocationsIsConfirmed) {
  for (dst::SimulatedNode* sequencer : sequencers_) {
    sequencer->machine->set_disk_task_delay(80ms);
  }
  // Each gateway sends its revocations with its reports, whose phases then differ.
  const Nodes gateways(gateways_.end() - 8, gateways_.end());
  for (dst::SimulatedNode* gateway : gateways) {
    gateway->machine->kill_process();
    test_.cluster.start_node(*gateway);
    test_.simulation.run_for(31ms);
  }
  test_.simulation.run_for(3s);
  const std::string token = test_.cluster.sign_token(Role::kAdmin, std::nullopt, "admin");
  std::vector<std::shared_ptr<std::optional<HttpResponse>>> responses(240);
  for (size_t index = 0; index < responses.size(); ++index) {
    const Bytes body = fmt::format(R"({{"subject": "former-{}"}})", index);
    responses[index] = test_.start_request(*gateways[index % gateways.size()], token,
                                           {"POST", "/v1/revocations", {}, body});
    test_.simulation.run_for(30ms);
  }
  for (const auto& response : responses) {
    test_.run_until([&] { return response->has_value(); });
    ASSERT_EQ(response->value().status, 201) << response->value().body;
  }
}

TEST(RevocationRecovery, DirectoryOfAnotherHistoryRevokesNothing) {
  ClassroomCluster test(1, {}, 0);
  const Nodes sequencers = test.cluster.select_nodes(NodeRole::kSequencer);
  dst::SimulatedNode& gateway = *test.cluster.select_nodes(NodeRole::kGateway).front();
  const std::string token = test.cluster.sign_token(Role::kAdmin, std::nullopt, "admin");
  test.simulation.run_for(5s);
  const HttpRequest revocation{"POST", "/v1/revocations", {}, R"({"subject": "ada"})"};
  ASSERT_EQ(test.send_request(gateway, token, revocation).status, 201);
  for (dst::SimulatedNode& node : test.cluster.get_nodes()) {
    node.machine->cut_power();
  }
  const DiskImage foreign_image = sequencers[2]->machine->get_disk().copy_image();
  for (const dst::SimulatedNode* sequencer : sequencers) {
    sequencer->machine->get_disk().restore_image(DiskImage{});
  }
  test.cluster.start_all_nodes();
  test.simulation.run_for(10s);
  sequencers[2]->machine->cut_power();
  sequencers[2]->machine->get_disk().restore_image(foreign_image);
  // The restarted gateway hears from the foreign sequencer first.
  gateway.machine->kill_process();
  const Nodes current_sequencers{sequencers[0], sequencers[1]};
  test.set_blocked(current_sequencers, {&gateway});
  test.cluster.start_all_nodes();
  test.simulation.run_for(2s);
  test.set_blocked(current_sequencers, {&gateway}, false);
  test.simulation.run_for(10s);
  const HttpResponse response = test.send_request(gateway, token, {"GET", "/v1/revocations"});
  EXPECT_EQ(response.status, 200);
  EXPECT_THAT(response.body, testing::Not(testing::HasSubstr("ada")));
}

TEST(RevocationRecovery, NodesReturnMoreThanTheLimitOfNewRevocations) {
  constexpr int kBatchSize = 50;
  constexpr int kRevocationCount = 4'200;
  ClassroomCluster test(1, {}, 0);
  const Nodes sequencers = test.cluster.select_nodes(NodeRole::kSequencer);
  const dst::SimulatedNode& gateway = *test.cluster.select_nodes(NodeRole::kGateway).front();
  const std::string token = test.cluster.sign_token(Role::kAdmin, std::nullopt, "admin");
  test.simulation.run_for(5s);
  sequencers[2]->machine->kill_process();
  test.simulation.run_for(5s);
  const auto get_map = [&]() -> const pb::ClusterMap& {
    return gateway.node->get_cluster().get_map();
  };
  for (int count = 1; count <= kRevocationCount; ++count) {
    const auto response =
        test.start_request(gateway, token,
                           {"POST",
                            "/v1/revocations?is_restored=true",
                            {},
                            fmt::format(R"({{"subject": "teacher-{}", "revoked_at": 1}})", count)});
    if (count % kBatchSize == 0) {
      test.run_until([&] { return response->has_value(); });
      ASSERT_EQ((*response)->status, 201) << (*response)->body;
      test.run_until([&] { return get_map().revocations_size() == count; });
    }
  }
  const uint64_t term = get_map().term();
  for (const dst::SimulatedNode* lost_node : {sequencers[0], sequencers[1]}) {
    lost_node->machine->kill_process();
    lost_node->machine->get_disk().restore_image(DiskImage{});
  }
  test.cluster.start_all_nodes();
  test.simulation.run_for(10s);
  ASSERT_TRUE(sequencers[2]->node->find_log_host()->force_recovery(kControllerPartitionId,
                                                                   /*is_dry_run=*/false));
  test.run_until([&] { return get_map().term() > term; });
  test.simulation.run_for(5s);
  EXPECT_EQ(get_map().revocations_size(), kRevocationCount);
}

std::string name_parameters(const testing::TestParamInfo<std::tuple<bool, bool>>& info) {
  return fmt::format("{}{}", std::get<0>(info.param) ? "Sparse" : "Dense",
                     std::get<1>(info.param) ? "Key" : "Subject");
}

INSTANTIATE_TEST_SUITE_P(, RevocationPaths, testing::Combine(testing::Bool(), testing::Bool()),
                         name_parameters);
INSTANTIATE_TEST_SUITE_P(, RevokedStudent, testing::Combine(testing::Bool(), testing::Bool()),
                         name_parameters);
INSTANTIATE_TEST_SUITE_P(, RestartBeyondSplit, testing::Combine(testing::Bool(), testing::Bool()),
                         name_parameters);
INSTANTIATE_TEST_SUITE_P(, SplitNetwork, testing::Combine(testing::Bool(), testing::Values(false)),
                         name_parameters);

}  // namespace
}  // namespace tickarena
