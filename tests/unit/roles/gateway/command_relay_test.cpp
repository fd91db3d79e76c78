#include "cluster/relay/command_relay.hpp"

#include <gmock/gmock.h>

#include "gateway_fixture.hpp"
#include "simulation/formats/command.hpp"

namespace tickarena {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Records each response as a line of text.
class TestClient final : private WebSocketHandler {
 public:
  explicit TestClient(Environment& environment)
      : transport_(environment, {}, *this),
        stream_id_(*transport_.connect("ws://gateway/v1/commands")) {}

  void send_bytes(ByteView message) { transport_.send(stream_id_, message); }
  void open_epoch(uint32_t epoch, const std::string& token,
                  uint64_t first_unresolved_sequence = 0) {
    send_bytes(protocol::encode(
        protocol::OpenEpoch{SessionId{5}, epoch, first_unresolved_sequence, {}, token}));
  }
  void submit_command(uint64_t sequence, ByteView payload, Tick target_tick = {}) {
    send_bytes(protocol::encode(protocol::SubmitCommand{sequence, target_tick, payload}));
  }
  void close() { transport_.close(stream_id_); }

  std::vector<std::string> events;

 private:
  void on_websocket_opened(StreamId /*stream_id*/) override {}
  void on_websocket_message(StreamId /*stream_id*/, ByteView message) override {
    events.push_back(std::visit([](const auto& body) { return describe_response(body); },
                                protocol::decode_gateway_response(message).value()));
  }
  void on_websocket_closed(StreamId /*stream_id*/, uint16_t code) override {
    events.push_back(fmt::format("closed {}", code));
  }

  static std::string describe_response(const protocol::EpochOpened& opened) {
    return fmt::format("opened {} with {} saved", opened.epoch, opened.saved_commands.size());
  }
  static std::string describe_response(const protocol::Acknowledgement& saved) {
    return fmt::format("saved {} in {} at {}", saved.command.sequence, saved.arena_id,
                       saved.command.tick);
  }
  static std::string describe_response(const protocol::Refusal& refusal) {
    return fmt::format("refused {} {}", refusal.sequence, get_error_name(refusal.code));
  }
  static std::string describe_response(const protocol::EpochEnded& ended) {
    return fmt::format("ended {} {}", ended.epoch, get_error_name(ended.code));
  }
  static std::string describe_response(const protocol::ProbeAnswer& answer) {
    return fmt::format("answer {}", answer.probe_id);
  }
  static std::string describe_response(const protocol::GenerationNotice& notice) {
    return fmt::format("generation {}", notice.generation);
  }
  static std::string describe_response(const protocol::ConnectionError& error) {
    return fmt::format("error {}", get_error_name(error.code));
  }

  WebSocketTransport transport_;
  StreamId stream_id_;
};

class CommandRelayTest : public GatewayFixture {
 protected:
  TestClient& connect_client() {
    auto& client = client_machine.emplace<TestClient>(client_environment);
    simulation.run_for(10ms);
    return client;
  }

  TestClient& open_session(const std::string& token) {
    TestClient& client = connect_client();
    client.open_epoch(1, token);
    EXPECT_THAT(collect_events(client), ElementsAre("opened 1 with 0 saved"));
    return client;
  }

  std::vector<std::string> collect_events(TestClient& client, Duration duration = 10ms) {
    simulation.run_for(duration);
    return std::exchange(client.events, {});
  }

  std::string student_token = sign_token(Role::kStudent, kArena, "eve");
  Bytes valid_payload = world::encode_command(world::ClaimRoverCommand{});
};

TEST_F(CommandRelayTest, RelaysOutcomesUnderTheIdentityOfTheToken) {
  TestClient& client = open_session(student_token);
  const pb::OpenSession open = sequencer.session_requests.opens(0);
  EXPECT_EQ(open.arena_id(), kArena.value);
  EXPECT_EQ(open.subject(), "eve");
  EXPECT_FALSE(open.is_teacher());

  client.send_bytes(protocol::encode(protocol::Probe{9}));
  client.submit_command(1, valid_payload);
  client.submit_command(3, valid_payload, Tick{1});
  EXPECT_THAT(collect_events(client),
              ElementsAre("answer 9", "saved 1 in 10001 at 101", "refused 3 tick_closed"));
  EXPECT_EQ(sequencer.session_requests.commands(0).payload(), valid_payload);

  client.close();
  simulation.run_for(10ms);
  EXPECT_THAT(sequencer.session_requests.closed_handles(), ElementsAre(open.handle()));
}

TEST_F(CommandRelayTest, ReportsALongSilenceAndItsEndButNoIdlenessOrBriefStall) {
  TestClient& student = open_session(student_token);
  open_session(sign_token(Role::kTeacher, kArena, "tom"));
  const auto& changes = sequencer.session_requests.silence_changes();
  const auto pause_machine = [&](SimulatedMachine& machine, Duration duration) {
    machine.set_paused(true);
    simulation.run_for(duration);
    machine.set_paused(false);
    simulation.run_for(1s);
  };
  simulation.run_for(30s);
  pause_machine(client_machine, 3500ms);
  EXPECT_THAT(changes, IsEmpty());

  pause_machine(client_machine, 5500ms);
  ASSERT_EQ(changes.size(), 2);
  EXPECT_EQ(changes[0].handle(), sequencer.session_requests.opens(0).handle());
  EXPECT_TRUE(changes[0].is_silent());
  EXPECT_FALSE(changes[1].is_silent());
  student.submit_command(1, valid_payload);
  EXPECT_THAT(collect_events(student), ElementsAre("saved 1 in 10001 at 101"));

  // Each of these silences of just under 5 s has another phase to the relay's checks.
  for (uint64_t sequence = 2; sequence < 8; ++sequence) {
    student.submit_command(sequence, valid_payload);
    simulation.run_for(10ms);
    pause_machine(client_machine, 4950ms);
  }
  EXPECT_EQ(changes.size(), 2);
}

TEST_F(CommandRelayTest, OnlyTeachersMaySendTeacherCommands) {
  using namespace world;
  const physics::BodyDefinition body{.shape = {.half_extents = {.x = physics::to_fixed(0.2)}}};
  const std::vector<std::pair<Command, bool>> commands = {
      {ClaimRoverCommand{}, false},
      {ForceCommand{}, false},
      {DriveCommand{}, false},
      {SpawnCommand{body}, false},
      {JointCommand{{.body_a = {1}, .body_b = {2}}}, false},
      {RemoveBodyCommand{BodyId{1}}, false},
      {RemoveJointCommand{JointId{1}}, false},
      {SetPausedCommand{}, true},
      {SingleStepCommand{}, true},
      {ResetCommand{}, true},
      {SetSpawnLockedCommand{}, true},
      {RemoveParticipantCommand{ParticipantId{1}}, true},
      {SetPermissionsCommand{}, true},
      {FittedJointCommand{{.body_b = {1}}, {}}, false},
      {ReturnRoverCommand{}, false},
      {SetMotorCommand{}, false},
      {DragCommand{}, false},
      {ChangePermissionsCommand{}, true},
      {SetGripperCommand{}, false},
      {StartRoundCommand{}, true},
      {EndRoundCommand{}, true},
      {AdjustScoreCommand{.team = 1, .amount = 1}, true},
      {SetTeamCommand{{1}, 1}, true},
      {AnnounceNamesCommand{}, true},
  };
  // The remaining one is ClaimTeamRoverCommand.
  ASSERT_EQ(commands.size() + 1, std::variant_size_v<Command>);
  TestClient& student = open_session(student_token);
  TestClient& teacher = open_session(sign_token(Role::kTeacher, kArena, "ada"));
  uint64_t sequence = 0;
  for (const auto& [command, needs_teacher] : commands) {
    student.submit_command(++sequence, encode_command(command));
    teacher.submit_command(sequence, encode_command(command));
    const std::string saved = fmt::format("saved {} in 10001 at {}", sequence, 100 + sequence);
    EXPECT_THAT(collect_events(teacher), ElementsAre(saved));
    EXPECT_THAT(
        collect_events(student),
        ElementsAre(needs_teacher ? fmt::format("refused {} permission_denied", sequence) : saved));
  }
  for (TestClient* client : {&student, &teacher}) {
    client->submit_command(sequence + 1, encode_command(ClaimTeamRoverCommand{1}));
    EXPECT_THAT(collect_events(*client),
                ElementsAre(fmt::format("refused {} invalid_argument", sequence + 1)));
  }
}

TEST_F(CommandRelayTest, RefusesBadCommandsWithoutForwardingThem) {
  TestClient& client = open_session(student_token);
  client.submit_command(1, "");
  client.submit_command(2, "\xEE");
  client.submit_command(3, Bytes(1'000, '\1'));
  client.submit_command(4, world::encode_command(world::ForceCommand{.duration_ticks = 0}));
  client.submit_command(5, valid_payload);
  EXPECT_THAT(collect_events(client),
              ElementsAre("refused 1 malformed", "refused 2 malformed", "refused 3 too_large",
                          "refused 4 invalid_argument", "saved 5 in 10001 at 105"));
  EXPECT_EQ(sequencer.session_requests.commands_size(), 1);
}

TEST_F(CommandRelayTest, NeedsTheIdentityTokenOfAStudentOrTeacher) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "error unauthenticated"},
      {sign_token(Role::kStudent, kArena, "eve", -1s), "error token_expired"},
      {sign_token(Role::kSpectator, kArena, "eve"), "error permission_denied"},
      {sign_token(Role::kStudent, kArena, ""), "error permission_denied"},
      {sign_token(Role::kTeacher, {}, "ada"), "error permission_denied"},
      {sign_token(Role::kAdmin, {}, "admin"), "error permission_denied"},
  };
  for (const auto& [token, error] : cases) {
    TestClient& client = connect_client();
    client.open_epoch(1, token);
    client.submit_command(1, valid_payload);
    EXPECT_THAT(collect_events(client), ElementsAre(error, "closed 1008"));
  }
  EXPECT_EQ(sequencer.session_requests.ByteSizeLong(), 0);
}

TEST_F(CommandRelayTest, DisconnectsClientsThatBreakTheProtocol) {
  TestClient& silent = connect_client();
  TestClient& anonymous = connect_client();
  anonymous.submit_command(1, valid_payload);
  EXPECT_THAT(collect_events(anonymous), ElementsAre("error unauthenticated", "closed 1008"));

  TestClient& early = connect_client();
  early.open_epoch(1, student_token);
  early.submit_command(1, valid_payload);
  EXPECT_THAT(collect_events(early), ElementsAre("error protocol_violation", "closed 1008"));

  TestClient& malformed = open_session(student_token);
  malformed.send_bytes("\xEE");
  EXPECT_THAT(collect_events(malformed), ElementsAre("error malformed", "closed 1008"));

  TestClient& oversized = open_session(student_token);
  oversized.submit_command(1, Bytes(5'000, 'x'));
  EXPECT_THAT(collect_events(oversized), ElementsAre("closed 1009"));

  EXPECT_THAT(collect_events(silent, 11s), ElementsAre("error timeout", "closed 1013"));
  EXPECT_EQ(sequencer.session_requests.commands_size(), 0);
}

TEST_F(CommandRelayTest, NeverRefusesASequenceThatItForwarded) {
  TestClient& client = open_session(student_token);
  client.submit_command(1, valid_payload);
  client.submit_command(1, "\xEE");
  EXPECT_THAT(collect_events(client), ElementsAre("error protocol_violation", "closed 1008"));
}

TEST_F(CommandRelayTest, ExpiryEndsAnOpenSession) {
  TestClient& client = open_session(sign_token(Role::kStudent, kArena, "eve", 5s));
  EXPECT_THAT(collect_events(client, 3s), IsEmpty());
  EXPECT_THAT(collect_events(client, 3s), ElementsAre("error token_expired", "closed 1008"));
  EXPECT_EQ(sequencer.session_requests.closed_handles_size(), 1);
}

TEST_F(CommandRelayTest, FloodGetsAnOutcomePerCommandButDoesNotReachTheLeader) {
  constexpr size_t kCommandCount = 3'000;
  TestClient& flooder = open_session(student_token);
  TestClient& bystander = open_session(sign_token(Role::kStudent, kArena, "joe"));
  for (uint64_t sequence = 1; sequence <= kCommandCount; ++sequence) {
    flooder.submit_command(sequence, valid_payload);
  }
  bystander.submit_command(1, valid_payload);
  EXPECT_THAT(collect_events(bystander), ElementsAre("saved 1 in 10001 at 101"));
  const std::vector<std::string> outcomes = collect_events(flooder, 2s);
  EXPECT_EQ(outcomes.size(), kCommandCount);
  EXPECT_THAT(outcomes, testing::Contains("refused 2000 rate_limited"));
  EXPECT_LT(sequencer.session_requests.commands_size(), 1'500);
}

TEST_F(CommandRelayTest, LeaderChangeEndsTheEpochAndNothingIsSentTwice) {
  TestClient& client = open_session(student_token);
  sequencer.is_answering = false;
  client.submit_command(1, valid_payload);
  simulation.run_for(10ms);
  sequencer.is_answering = true;
  sequencer.set_leadership(true);
  EXPECT_THAT(collect_events(client), ElementsAre("ended 1 unavailable"));
  client.submit_command(2, valid_payload);
  client.open_epoch(2, student_token, 1);
  EXPECT_THAT(collect_events(client), ElementsAre("opened 2 with 1 saved"));
  EXPECT_EQ(sequencer.session_requests.commands_size(), 1);
}

TEST_F(CommandRelayTest, OpenWaitsForAnElectionAndThenReportsNoQuorum) {
  TestClient& client = open_session(student_token);
  sequencer.set_leadership(false);
  EXPECT_THAT(collect_events(client), ElementsAre("ended 1 no_quorum"));
  client.open_epoch(2, student_token);
  EXPECT_THAT(collect_events(client, 1300ms), ElementsAre("ended 2 no_quorum"));
  client.open_epoch(3, student_token);
  EXPECT_THAT(collect_events(client, 500ms), IsEmpty());
  sequencer.set_leadership(true);
  EXPECT_THAT(collect_events(client), ElementsAre("opened 3 with 0 saved"));
}

TEST_F(CommandRelayTest, ReportsAFrozenLeader) {
  TestClient& client = open_session(student_token);
  sequencer_machine.set_paused(true);
  client.submit_command(1, valid_payload);
  EXPECT_THAT(collect_events(client, 2500ms), ElementsAre("ended 1 no_quorum"));
  sequencer_machine.set_paused(false);
  EXPECT_THAT(collect_events(client, 1s), IsEmpty());
}

TEST_F(CommandRelayTest, ReportsASessionThatTheLeaderCloses) {
  TestClient& client = open_session(student_token);
  sequencer.close_session(sequencer.session_requests.opens(0).handle(), ErrorCode::kOverloaded);
  EXPECT_THAT(collect_events(client), ElementsAre("ended 1 overloaded"));
  client.open_epoch(2, student_token);
  collect_events(client);
  sequencer.close_session(sequencer.session_requests.opens(1).handle(), ErrorCode::kNotFound);
  EXPECT_THAT(collect_events(client), ElementsAre("error not_found", "closed 1008"));
}

TEST_F(CommandRelayTest, LimitsTheConnectionsOfOneIdentity) {
  TestClient& first_client = open_session(student_token);
  for (int i = 1; i < 32; ++i) {
    open_session(student_token);
  }
  TestClient& refused_client = connect_client();
  refused_client.open_epoch(1, student_token);
  EXPECT_THAT(collect_events(refused_client), ElementsAre("error rate_limited", "closed 1013"));
  open_session(sign_token(Role::kStudent, kArena, "zoe"));
  first_client.close();
  open_session(student_token);
}

}  // namespace
}  // namespace tickarena
