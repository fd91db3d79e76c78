#include "roles/router/frame_message_reader.hpp"

#include "base/wire_fields.hpp"

namespace tickarena {
namespace {

bool merge_message(google::protobuf::MessageLite& message, const WireField& field) {
  return field.type == WireType::kSized && message.MergeFromString(Bytes(field.bytes));
}

}  // namespace

bool FrameMessageReader::read_message(ByteView message) {
  frames_.clear();
  frames_with_readings_.Clear();
  remainder_.Clear();
  return visit_wire_fields(message, [this](const WireField& field) {
    if (field.number == pb::FrameMessage::kDeliveriesFieldNumber) {
      return field.type == WireType::kSized && read_deliveries(field.bytes);
    }
    return field.number != pb::FrameMessage::kRequestsFieldNumber ||
           merge_message(*remainder_.mutable_requests(), field);
  });
}

bool FrameMessageReader::read_deliveries(ByteView deliveries) {
  return visit_wire_fields(deliveries, [this](const WireField& field) {
    switch (field.number) {
      case pb::FrameDeliveries::kFramesFieldNumber:
        return field.type == WireType::kSized && read_frame(field.bytes);
      case pb::FrameDeliveries::kSnapshotsFieldNumber:
        return merge_message(*remainder_.mutable_deliveries()->add_snapshots(), field);
      case pb::FrameDeliveries::kEndedSubscriptionsFieldNumber:
        return merge_message(*remainder_.mutable_deliveries()->add_ended_subscriptions(), field);
      default:
        return true;
    }
  });
}

bool FrameMessageReader::read_frame(ByteView bytes) {
  SourceFrame& frame = frames_.emplace_back();
  SourceReadings* readings = nullptr;
  return visit_wire_fields(bytes, [&](const WireField& field) {
    switch (field.number) {
      case pb::ReplicaFrame::kArenaIdFieldNumber:
        frame.arena_id = {field.integer};
        return field.type == WireType::kVarint;
      case pb::ReplicaFrame::kReplicaIdFieldNumber:
        frame.replica_id = {static_cast<uint32_t>(field.integer)};
        return field.type == WireType::kVarint;
      case pb::ReplicaFrame::kLogGenerationFieldNumber:
        frame.generation = {field.integer};
        return field.type == WireType::kVarint;
      case pb::ReplicaFrame::kFrameFieldNumber:
        frame.frame = field.bytes;
        return field.type == WireType::kSized;
      case pb::ReplicaFrame::kClosedAtNsFieldNumber:
        frame.closed_at = make_instant(ByteReader(field.bytes).read<int64_t>());
        return field.type == WireType::kFixed64;
      case pb::ReplicaFrame::kPreviousStateHashFieldNumber:
        frame.previous_state_hash = ByteReader(field.bytes).read<uint64_t>();
        return field.type == WireType::kFixed64;
      case pb::ReplicaFrame::kReadingsFieldNumber:
        if (readings == nullptr) {
          frame.readings = readings = frames_with_readings_.Add()->mutable_readings();
        }
        return merge_message(*readings->Add(), field);
      default:
        return true;
    }
  });
}

}  // namespace tickarena
