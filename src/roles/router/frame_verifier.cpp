#include "roles/router/frame_verifier.hpp"

#include <algorithm>
#include <utility>

#include "base/coverage.hpp"

namespace tickarena {

void FrameVerifier::set_replicas(const std::vector<CountedReplica>& replicas) {
  replicas_.assign(replicas.begin(), replicas.end());
  votes_.remove_votes([this](const auto& vote) { return !is_counted(vote.replica_id, vote.tick); });
}

void FrameVerifier::add_frame(ReplicaId replica_id, ByteView frame,
                              std::optional<Instant> closed_at, Instant now,
                              std::optional<uint64_t> previous_state_hash) {
  const Result<view::FrameHeader> header = view::parse_frame_header(frame);
  if (!header || !is_counted(replica_id, header->tick)) {
    return;
  }
  const Tick tick = header->tick;
  if (tick == next_tick_ && previous_state_hash &&
      *previous_state_hash != released_header_.state_hash) {
    // The source has another history. If two have, the gap gives each viewer a snapshot.
    return;
  }
  const bool is_released = tick < next_tick_;
  if (is_released && (tick != released_header_.tick || *header == released_header_)) {
    return;
  }
  const auto position =
      std::ranges::lower_bound(matched_frames_, tick, {}, &VerifiedFrame::get_tick);
  if (position != matched_frames_.end() && (*position)->get_tick() == tick) {
    return;
  }
  const auto [match, has_mismatch] = votes_.add_vote(tick, replica_id, frame, closed_at);
  if (has_mismatch) {
    record_coverage("router.frame_mismatch");
  }
  if (match == nullptr) {
    return;
  }
  if (is_released) {
    has_conflict_ = true;
    return;
  }
  // Both times are lower bounds, so the later one is too.
  closed_at = std::max(closed_at, match->attachment);
  matched_frames_.insert(
      position, VerifiedFrame::create(*header, frame, closed_at, now, previous_state_hash));
  votes_.remove_votes([tick](const auto& vote) { return vote.tick == tick; });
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
  released_header_ = frame->get_header();
  votes_.remove_votes([this](const auto& vote) { return vote.tick < next_tick_; });
  return frame;
}

bool FrameVerifier::is_counted(ReplicaId replica_id, Tick tick) const {
  return std::ranges::any_of(replicas_, [&](const CountedReplica& replica) {
    return replica.id == replica_id && replica.first_tick <= tick;
  });
}

}  // namespace tickarena
