#include "log/consensus/failure_detector.hpp"

#include <spdlog/spdlog.h>

#include "base/coverage.hpp"

namespace tickarena::raft {
namespace {

/// A peer that returns within this many failure timeouts was slow, not down.
constexpr int kSlowPeerFactor = 4;
constexpr Duration kExtensionDuration = 20s;
/// A peer streams once it has sent entries for this long, without a pause of a streaming timeout.
constexpr Duration kStreamDurationMin = 500ms;

}  // namespace

bool FailureDetector::is_stalling(NodeId node_id, Instant now) const {
  const auto entry = peers_.find(node_id);
  return entry != peers_.end() && now < entry->second.stalling_end && now >= local_stalling_end_;
}

void FailureDetector::record_local_pause(Duration duration, Instant now) {
  if (duration > options_.get_streaming_timeout()) {
    local_stalling_end_ = now + kExtensionDuration;
  }
}

void FailureDetector::watch(NodeId node_id, bool is_connected, Instant now) {
  peers_.try_emplace(node_id, Peer{.is_alive = is_connected, .message_time = now});
}

void FailureDetector::record_connection(NodeId node_id, Instant now) {
  if (peers_.contains(node_id)) {
    record_message(node_id, true, now);
  }
}

void FailureDetector::record_disconnection(NodeId node_id) {
  if (const auto entry = peers_.find(node_id); entry != peers_.end()) {
    entry->second.has_timed_out = false;
    set_alive(node_id, entry->second, false);
  }
}

void FailureDetector::record_message(NodeId node_id, bool is_available, Instant now, bool is_idle) {
  Peer& peer = peers_[node_id];
  const Duration silence = now - std::exchange(peer.message_time, now);
  const bool was_idle = std::exchange(peer.is_idle, is_idle);
  if (std::exchange(peer.has_timed_out, false) && !was_idle &&
      silence < kSlowPeerFactor * options_.failure_timeout) {
    record_coverage("election.timeout_extended");
    peer.extended_timeout = 2 * silence;
    peer.extension_end = peer.stalling_end = now + kExtensionDuration;
  } else if (now < peer.stalling_end && peer.is_alive && !was_idle &&
             silence > options_.get_streaming_timeout()) {
    peer.stalling_end = now + kExtensionDuration;
  }
  if (peer.is_alive && !was_idle && (silence >= peer.silence_max || now >= peer.silence_max_end)) {
    peer.silence_max = silence;
    peer.silence_max_end = now + kExtensionDuration;
  }
  set_alive(node_id, peer, is_available);
}

void FailureDetector::record_entries(NodeId node_id) {
  Peer& peer = peers_.at(node_id);
  if (peer.message_time - std::exchange(peer.entry_time, peer.message_time) >
      options_.get_streaming_timeout()) {
    peer.stream_start = peer.message_time;
  }
}

Duration FailureDetector::get_timeout(const Peer& peer, Instant now) const {
  if (peer.is_idle) {
    return std::max(kIdleTimeoutFactor * options_.failure_timeout,
                    now < peer.extension_end ? peer.extended_timeout : Duration{});
  }
  if (now < peer.extension_end) {
    return peer.extended_timeout;
  }
  // Only a leader with live arenas is worth the risk of a false election.
  const bool is_streaming = peer.entry_time - peer.stream_start >= kStreamDurationMin &&
                            peer.message_time - peer.entry_time < options_.get_streaming_timeout();
  return is_streaming ? std::min(std::max({options_.get_streaming_timeout(),
                                           3 * options_.heartbeat_interval, 2 * peer.silence_max}),
                                 options_.failure_timeout)
                      : options_.failure_timeout;
}

Instant FailureDetector::check_timeouts(Instant now) {
  Instant deadline = kNever;
  for (auto& [node_id, peer] : peers_) {
    if (!peer.is_alive) {
      continue;
    }
    const Duration timeout = get_timeout(peer, now);
    if (now < peer.message_time + timeout) {
      deadline = std::min(deadline, peer.message_time + timeout);
      continue;
    }
    spdlog::warn("Node {} has been silent for {:.0f} ms", node_id, to_milliseconds(timeout));
    peer.has_timed_out = true;
    set_alive(node_id, peer, false);
  }
  return deadline;
}

void FailureDetector::set_alive(NodeId node_id, Peer& peer, bool is_alive) {
  if (is_alive != std::exchange(peer.is_alive, is_alive)) {
    changed_ids_.push_back(node_id);
  }
}

}  // namespace tickarena::raft
