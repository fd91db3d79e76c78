#include "roles/router/verified_frame.hpp"

#include "client/protocol/view_messages.hpp"
#include "net/websocket_frame.hpp"

namespace tickarena {

SharedFrame VerifiedFrame::create(const view::FrameHeader& header, ByteView payload,
                                  std::optional<Instant> closed_at, Instant verified_at,
                                  std::optional<uint64_t> previous_state_hash) {
  thread_local Bytes envelope;
  thread_local Bytes message;
  envelope.clear();
  protocol::encode(protocol::Frame{closed_at, payload}, envelope);
  message.clear();
  append_websocket_frame(message, envelope);

  auto* const memory = static_cast<char*>(::operator new(sizeof(VerifiedFrame) + message.size()));
  message.copy(memory + sizeof(VerifiedFrame), message.size());
  auto* const frame = ::new (memory) VerifiedFrame();
  frame->message_size_ = message.size();
  frame->header_ = header;
  frame->closed_at_ = closed_at.value_or(Instant{});
  frame->verified_at_ = verified_at;
  frame->previous_state_hash_ = previous_state_hash.value_or(0);
  frame->payload_offset_ = message.size() - payload.size();
  frame->has_closed_at_ = closed_at.has_value();
  frame->has_previous_state_hash_ = previous_state_hash.has_value();
  return frame;
}

}  // namespace tickarena
