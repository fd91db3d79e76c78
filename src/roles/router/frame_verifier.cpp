#include "roles/router/frame_verifier.hpp"

#include <algorithm>
#include <utility>

#include "base/coverage.hpp"
#include "client/protocol/view_messages.hpp"
#include "net/websocket_frame.hpp"

namespace tickarena {

namespace {

Bytes make_frame_message(ByteView frame, std::optional<Instant> closed_at) {
  constexpr size_t kEnvelopeBytesMax = 11;
  constexpr size_t kWebSocketHeaderBytesMax = 10;
  Bytes envelope;
  envelope.reserve(kEnvelopeBytesMax + frame.size());
  protocol::encode(protocol::Frame{closed_at, frame}, envelope);
  Bytes message;
  message.reserve(kWebSocketHeaderBytesMax + envelope.size());
  append_websocket_frame(message, envelope);
  return message;
}

}  // namespace

template <typename Predicate>
void FrameVerifier::remove_candidates(Predicate should_remove) {
  candidates_.erase(std::remove_if(candidates_.begin(), candidates_.end(), should_remove),
                    candidates_.end());
}

void FrameVerifier::set_replicas(const std::vector<CountedReplica>& replicas) {
  replicas_.assign(replicas.begin(), replicas.end());
  remove_candidates([this](const Candidate& candidate) {
    return !is_counted(candidate.replica_id, candidate.tick);
  });
}

void FrameVerifier::add_frame(ReplicaId replica_id, ByteView frame,
                              std::optional<Instant> closed_at, Instant now) {
  const Result<view::FrameHeader> header = view::parse_frame_header(frame);
  if (!header || header->tick < next_tick_ || !is_counted(replica_id, header->tick)) {
    return;
  }
  const Tick tick = header->tick;
  const auto position =
      std::ranges::lower_bound(matched_frames_, tick, {}, &VerifiedFrame::get_tick);
  if (position != matched_frames_.end() && (*position)->get_tick() == tick) {
    return;
  }
  const Candidate* match = nullptr;
  for (const Candidate& candidate : candidates_) {
    if (candidate.tick != tick) {
      continue;
    }
    if (candidate.replica_id == replica_id) {
      return;
    }
    if (candidate.frame != frame) {
      record_coverage("router.frame_mismatch");
    } else if (!has_undecided_mismatch(replica_id, candidate.replica_id)) {
      match = &candidate;
    }
  }
  if (match != nullptr) {
    // Both times are lower bounds, so the later one is too.
    closed_at = std::max(closed_at, match->closed_at);
    matched_frames_.insert(
        position, std::make_shared<const VerifiedFrame>(VerifiedFrame::Key{}, *header,
                                                        make_frame_message(frame, closed_at),
                                                        frame.size(), closed_at, now));
    remove_candidates([tick](const Candidate& candidate) { return candidate.tick == tick; });
    return;
  }
  candidates_.push_back({tick, replica_id, Bytes(frame), closed_at});
  if (candidates_.size() > kPendingFrameCountMax) {
    candidates_.erase(std::ranges::min_element(candidates_, {}, &Candidate::tick));
  }
}

bool FrameVerifier::has_undecided_mismatch(ReplicaId first_id, ReplicaId second_id) const {
  return std::ranges::any_of(candidates_, [&](const Candidate& first) {
    return first.replica_id == first_id &&
           std::ranges::any_of(candidates_, [&](const Candidate& second) {
             return second.replica_id == second_id && second.tick == first.tick;
           });
  });
}

SharedFrame FrameVerifier::take_frame(Instant now) {
  if (matched_frames_.empty()) {
    return nullptr;
  }
  if (const VerifiedFrame& first = *matched_frames_.front();
      first.get_tick() != next_tick_ && next_tick_ != Tick{}) {
    if (now < first.get_verified_at() + kGapTimeout &&
        matched_frames_.size() <= kPendingFrameCountMax) {
      return nullptr;
    }
    record_coverage("router.stream_gap");
  }
  SharedFrame frame = std::move(matched_frames_.front());
  matched_frames_.erase(matched_frames_.begin());
  next_tick_ = frame->get_tick().next();
  remove_candidates([this](const Candidate& candidate) { return candidate.tick < next_tick_; });
  return frame;
}

bool FrameVerifier::is_counted(ReplicaId replica_id, Tick tick) const {
  return std::ranges::any_of(replicas_, [&](const CountedReplica& replica) {
    return replica.id == replica_id && replica.first_tick <= tick;
  });
}

}  // namespace tickarena
