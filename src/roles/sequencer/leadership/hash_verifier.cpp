#include "roles/sequencer/leadership/hash_verifier.hpp"

#include <algorithm>
#include <bit>

#include "base/prefetch.hpp"
#include "cluster/replica_votes.hpp"

namespace tickarena {
namespace {

void set_diverged(HashVerifier::ReplicaReports& replica, Tick tick) {
  replica.diverged_tick = tick;
  replica.unverified_hashes.clear();
}

bool has_vote(const HashVerifier::ReplicaReports& replica) {
  return !replica.is_learner && !replica.unverified_hashes.empty();
}

}  // namespace

HashVerifier::HashVerifier(Tick verified_tick) : verified_tick_(verified_tick) {}

void HashVerifier::add_replica(ReplicaId replica_id) {
  replicas_.push_back({.replica_id = replica_id});
}

void HashVerifier::set_learner(ReplicaId replica_id, bool is_learner) {
  std::ranges::find(replicas_, replica_id, &ReplicaReports::replica_id)->is_learner = is_learner;
  verify_next_ticks();
}

void HashVerifier::remove_replica(ReplicaId replica_id) {
  const auto replica = std::ranges::find(replicas_, replica_id, &ReplicaReports::replica_id);
  if (replica != replicas_.end()) {
    replicas_.erase(replica);
  }
}

const HashVerifier::ReplicaReports* HashVerifier::find_replica(ReplicaId replica_id) const {
  const auto replica = std::ranges::find(replicas_, replica_id, &ReplicaReports::replica_id);
  return replica == replicas_.end() ? nullptr : &*replica;
}

void HashVerifier::prefetch_hashes() const {
  for (const ReplicaReports& replica : replicas_) {
    prefetch_line(replica.unverified_hashes.data());
  }
  if (!recent_hashes_.empty()) {
    prefetch_bytes(&recent_hashes_.back(), kCacheLineSize);
  }
}

void HashVerifier::add_report(const pb::HashReport& report, Tick committed_tick) {
  const auto replica =
      std::ranges::find(replicas_, ReplicaId{report.replica_id()}, &ReplicaReports::replica_id);
  if (replica == replicas_.end() || replica->diverged_tick) {
    return;
  }
  const int hash_count = std::min(report.state_hashes_size(), report.frame_hashes_size());
  for (int index = 0; index < hash_count; ++index) {
    const Tick tick{report.first_tick() + index};
    const Tick expected_tick{verified_tick_.value + replica->unverified_hashes.size() + 1};
    if (tick > std::min(committed_tick, expected_tick)) {
      break;
    }
    const TickHashes hashes{report.state_hashes(index), report.frame_hashes(index)};
    replica->reported_tick = std::max(replica->reported_tick, tick);
    if (tick == expected_tick) {
      replica->unverified_hashes.push_back(hashes);
    } else if (tick <= verified_tick_ &&
               tick.value + recent_hashes_.size() > verified_tick_.value) {
      if (hashes != recent_hashes_[tick.value + recent_hashes_.size() - verified_tick_.value - 1]) {
        set_diverged(*replica, tick);
        return;
      }
      replica->matched_tick = std::max(replica->matched_tick, tick);
    }
  }
  verify_next_ticks();
}

void HashVerifier::mark_diverged(ReplicaId replica_id, Tick tick) {
  const auto replica = std::ranges::find(replicas_, replica_id, &ReplicaReports::replica_id);
  if (replica != replicas_.end() && !replica->diverged_tick) {
    set_diverged(*replica, tick);
  }
}

std::optional<HashVerifier::TickHashes> HashVerifier::find_matching_pair() const {
  ReplicaVotes<TickHashes> votes(replicas_.size());
  for (const ReplicaReports& replica : replicas_) {
    if (has_vote(replica) &&
        votes.add_vote(verified_tick_.next(), replica.replica_id, replica.unverified_hashes.front())
                .match != nullptr) {
      return replica.unverified_hashes.front();
    }
  }
  return std::nullopt;
}

void HashVerifier::retain_hashes(TickHashes hashes) {
  const Tick reported_tick =
      std::ranges::min_element(replicas_, {}, &ReplicaReports::reported_tick)->reported_tick;
  const uint64_t lag = verified_tick_.value - std::min(reported_tick, verified_tick_).value;
  recent_hashes_.rset_capacity(
      std::bit_ceil(std::clamp<size_t>(lag, kRecentTickCount, kRecentTickCountMax)));
  recent_hashes_.push_back(hashes);
}

void HashVerifier::verify_next_ticks() {
  while (const std::optional<TickHashes> hashes = find_matching_pair()) {
    verified_tick_ = verified_tick_.next();
    retain_hashes(*hashes);
    new_state_hashes_.push_back(hashes->state_hash);
    for (ReplicaReports& replica : replicas_) {
      if (replica.unverified_hashes.empty()) {
        continue;
      }
      if (replica.unverified_hashes.front() == *hashes) {
        replica.unverified_hashes.erase(replica.unverified_hashes.begin());
        replica.matched_tick = verified_tick_;
      } else {
        set_diverged(replica, verified_tick_);
      }
    }
  }
}

bool HashVerifier::has_diverged_replica() const {
  return std::ranges::any_of(
      replicas_, [](const ReplicaReports& replica) { return replica.diverged_tick.has_value(); });
}

bool HashVerifier::is_tied() const {
  return std::ranges::count_if(replicas_, has_vote) >= 2;
}

void HashVerifier::take_new_hashes(google::protobuf::RepeatedField<uint64_t>& output) {
  output.Add(new_state_hashes_.begin(), new_state_hashes_.end());
  new_state_hashes_.clear();
}

}  // namespace tickarena
