#include "client/binding/bound_client.hpp"

#include <gmock/gmock.h>

namespace tickarena::binding {
namespace {

using namespace protocol;

/// Participant 1 of generation 0, in a world in which each participant's rover has the same id.
class BoundClientTest : public testing::Test {
 protected:
  BoundClientTest() {
    client_.poll(now_);
    client_.get_path(0).on_socket_opened(now_);
    deliver_message(EpochOpened{.epoch = 1, .participant_id = {1}});
    deliver_snapshot();
  }

  template <typename Message>
  void deliver_message(const Message& message) {
    client_.get_path(0).on_socket_message(now_, encode(message));
    client_.poll(now_);
  }

  void deliver_snapshot() {
    view::TickChanges changes{.is_reset = true};
    for (const uint32_t id : {1, 2}) {
      changes.added_bodies.push_back({{.id = {id}, .kind = view::BodyKind::kRover, .owner = {id}}});
    }
    view::View view;
    Bytes frame;
    view.encode_frame(changes, frame);
    deliver_message(Snapshot{SnapshotReason::kJoin, now_, view.save_snapshot()});
  }

  BodyId find_rover() { return client_.find_rover(*client_.find_view()); }

  Instant now_{1h};
  BoundClient client_{client::make_client_options("token", true, {"a"}, 1)};
};

TEST_F(BoundClientTest, RoverIsNeverThatOfAnotherGenerationsParticipant) {
  EXPECT_EQ(find_rover(), BodyId{1});
  deliver_message(GenerationNotice{{7}});
  deliver_snapshot();
  EXPECT_EQ(find_rover(), BodyId{});
  deliver_message(EpochEnded{1, ErrorCode::kUnavailable, 0});
  deliver_message(SessionGeneration{{7}});
  deliver_message(EpochOpened{.epoch = 2, .participant_id = {2}});
  EXPECT_EQ(find_rover(), BodyId{2});
}

TEST_F(BoundClientTest, MoveRemovesItsSensorWhenItEnds) {
  const auto count_sensor_messages = [&] {
    client_.poll(now_);
    const std::array messages = {encode(SetSensor{1, {.range_max = kSensorUnitsPerMeter}}),
                                 encode(SetSensor{})};
    std::array<int, 2> counts{};
    while (const size_t size = client_.take_event()) {
      const std::string_view event(static_cast<const char*>(client_.get_output()), size);
      for (const size_t index : {0, 1}) {
        counts.at(index) += event.ends_with("}\n" + messages.at(index)) ? 1 : 0;
      }
    }
    return counts;
  };
  client_.submit_command(now_, "move distance=1", 0);
  EXPECT_THAT(count_sensor_messages(), testing::ElementsAre(1, 0));
  client_.submit_command(now_, "drive left=0 right=0", 0);
  EXPECT_THAT(count_sensor_messages(), testing::ElementsAre(0, 1));
}

TEST_F(BoundClientTest, CommandWhoseTickMayBeAbandonedIsUnresolved) {
  client_.submit_command(now_, "claim_rover", 0);
  deliver_message(Acknowledgement{.command = {1, {10}, 0}});
  deliver_message(GenerationNotice{{7}});
  deliver_snapshot();
  std::string events;
  while (const size_t size = client_.take_event()) {
    events.append(static_cast<const char*>(client_.get_output()), size);
  }
  EXPECT_THAT(events, testing::HasSubstr(R"({"type":"unresolved","id":1})"));
}

}  // namespace
}  // namespace tickarena::binding
