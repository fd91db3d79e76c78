#include "roles/router/frame_message_reader.hpp"

#include <gtest/gtest.h>

namespace tickarena {
namespace {

pb::FrameMessage make_deliveries() {
  pb::FrameMessage message;
  pb::FrameDeliveries& deliveries = *message.mutable_deliveries();
  pb::ReplicaFrame& frame = *deliveries.add_frames();
  frame.set_arena_id(uint64_t{1} << 50);
  frame.set_replica_id(7);
  frame.set_log_generation(3);
  frame.set_frame("first");
  frame.set_closed_at_ns(-5);
  frame.set_previous_state_hash(0);
  frame.add_readings()->set_payload("left");
  frame.add_readings()->set_payload("right");
  deliveries.add_frames()->set_frame("second");
  deliveries.add_snapshots()->set_snapshot("snapshot");
  deliveries.add_ended_subscriptions()->set_replica_id(8);
  return message;
}

/// Inverts FrameMessageReader::read_message().
pb::FrameMessage rebuild_message(const FrameMessageReader& reader) {
  pb::FrameMessage message = reader.get_remainder();
  for (const SourceFrame& source : reader.get_frames()) {
    pb::ReplicaFrame& frame = *message.mutable_deliveries()->add_frames();
    if (source.readings != nullptr) {
      *frame.mutable_readings() = *source.readings;
    }
    frame.set_arena_id(source.arena_id.value);
    frame.set_replica_id(source.replica_id.value);
    frame.set_log_generation(source.generation.value);
    frame.set_frame(Bytes(source.frame));
    if (source.closed_at) {
      frame.set_closed_at_ns(to_nanoseconds(*source.closed_at));
    }
    if (source.previous_state_hash) {
      frame.set_previous_state_hash(*source.previous_state_hash);
    }
  }
  return message;
}

TEST(FrameMessageReader, ReadsWhatProtobufWrote) {
  ASSERT_EQ(pb::ReplicaFrame::descriptor()->field_count(), 7) << "read_frame() lacks a field";
  ASSERT_EQ(pb::FrameDeliveries::descriptor()->field_count(), 3);
  pb::FrameMessage requests;
  requests.mutable_requests()->add_subscribes()->set_next_tick(9);
  FrameMessageReader reader;
  for (const pb::FrameMessage& message : {make_deliveries(), requests, make_deliveries()}) {
    const Bytes bytes = message.SerializeAsString();
    ASSERT_TRUE(reader.read_message(bytes));
    EXPECT_EQ(rebuild_message(reader).SerializeAsString(), bytes);
  }
}

TEST(FrameMessageReader, RejectsEveryTruncation) {
  const Bytes bytes = make_deliveries().SerializeAsString();
  FrameMessageReader reader;
  for (size_t size = 1; size < bytes.size(); ++size) {
    EXPECT_FALSE(reader.read_message(ByteView(bytes).substr(0, size))) << "size=" << size;
  }
}

}  // namespace
}  // namespace tickarena
