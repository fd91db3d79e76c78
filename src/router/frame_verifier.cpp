#include "router/frame_verifier.hpp"

#include <algorithm>

#include "base/coverage.hpp"
#include "net/websocket_frame.hpp"
#include "protocol/view_messages.hpp"

namespace tickarena {

VerifiedFrame::VerifiedFrame(Key /*key*/, const view::FrameHeader& header, ByteView payload,
                             std::optional<Instant> closed_at, Instant verified_at)
    : header_(header),
      closed_at_(closed_at),
      verified_at_(verified_at),
      payload_size_(payload.size()) {
  append_websocket_frame(message_, protocol::encode(protocol::Frame{closed_at, payload}));
}

void FrameVerifier::set_replicas(std::vector<CountedReplica> replicas) {
  replicas_ = std::move(replicas);
  for (auto& [tick, candidates] : candidates_) {
    std::erase_if(candidates, [this, tick = tick](const Candidate& candidate) {
      return !is_counted(candidate.replica_id, tick);
    });
  }
}

void FrameVerifier::add_frame(ReplicaId replica_id, ByteView frame,
                              std::optional<Instant> closed_at, Instant now) {
  const Result<view::FrameHeader> header = view::parse_frame_header(frame);
  if (!header || header->tick < next_tick_ || !is_counted(replica_id, header->tick) ||
      matched_frames_.contains(header->tick)) {
    return;
  }
  std::vector<Candidate>& candidates = candidates_[header->tick];
  if (std::ranges::count(candidates, replica_id, &Candidate::replica_id) != 0) {
    return;
  }
  if (const auto match = std::ranges::find(candidates, frame, &Candidate::frame);
      match != candidates.end()) {
    // Both times are lower bounds, so the later one is too.
    matched_frames_[header->tick] = std::make_shared<const VerifiedFrame>(
        VerifiedFrame::Key{}, *header, frame, std::max(closed_at, match->closed_at), now);
    candidates_.erase(header->tick);
    return;
  }
  if (!candidates.empty()) {
    mark_branch("router.frame_mismatch");
  }
  candidates.push_back({replica_id, Bytes(frame), closed_at});
  if (candidates_.size() > kPendingTickCountMax) {
    candidates_.erase(candidates_.begin());
  }
}

SharedFrame FrameVerifier::take_frame(Instant now) {
  if (matched_frames_.empty()) {
    return nullptr;
  }
  SharedFrame frame = matched_frames_.begin()->second;
  if (frame->get_tick() != next_tick_ && next_tick_ != Tick{}) {
    if (now < frame->get_verified_at() + kGapTimeout &&
        matched_frames_.size() <= kPendingTickCountMax) {
      return nullptr;
    }
    mark_branch("router.stream_gap");
  }
  matched_frames_.erase(matched_frames_.begin());
  next_tick_ = frame->get_tick().next();
  candidates_.erase(candidates_.begin(), candidates_.lower_bound(next_tick_));
  return frame;
}

bool FrameVerifier::is_counted(ReplicaId replica_id, Tick tick) const {
  return std::ranges::any_of(replicas_, [&](const CountedReplica& replica) {
    return replica.id == replica_id && replica.first_tick <= tick;
  });
}

}  // namespace tickarena
