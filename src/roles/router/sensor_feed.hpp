#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/replica_votes.hpp"
#include "roles/router/feed_messages.hpp"
#include "roles/router/frame_verifier.hpp"
#include "roles/router/peer_outbox.hpp"

namespace tickarena {

/// The rover sensors of one arena's viewers on this router. Resolves each token subject to its
/// participant, lists the sensors for the replicas, and matches their readings. Performs no I/O.
class SensorFeed {
 public:
  /// One for each rover of a full arena. A further sensor is refused.
  static constexpr size_t kSensorCountMax = 1024;
  /// Bounds the unmatched readings of one sensor, of which the oldest is dropped.
  static constexpr size_t kCandidateCountMax = 64;
  /// A subject has no participant until its first command session opens.
  static constexpr Duration kLookupInterval = 200ms;

  struct Match {
    size_t loop_index = 0;
    SharedReading reading;
  };

  /// `key` must be random, so that no reading for an earlier process of this router can match it.
  /// Returns false at kSensorCountMax.
  [[nodiscard]] bool add_sensor(uint64_t key, size_t loop_index, uint64_t serial_number,
                                const SensorRequest& request);
  void remove_sensor(size_t loop_index, uint64_t serial_number);

  /// Forgets the participants and readings, which a new log generation may number differently.
  void start_generation();

  /// Asks `leader_id` for the participants that are still unknown, if a lookup is due.
  void request_participants(ArenaId arena_id, NodeId leader_id, PeerOutbox& outbox, Instant now);
  void set_participant(const std::string& subject, ParticipantId participant_id);

  /// Changes whenever append_sensors() may; 0 until the first sensor.
  [[nodiscard]] uint64_t get_version() const { return version_; }
  void append_sensors(pb::SensorSet& output) const;

  /// Discards the unmatched readings of replicas that no longer count.
  void set_replicas(const std::vector<CountedReplica>& replicas);
  /// Returns the reading once two replicas have sent identical bytes for a tick after the last
  /// match. `replica_id` must count for the tick. A repeated reading counts once.
  [[nodiscard]] std::optional<Match> add_reading(ReplicaId replica_id,
                                                 const pb::ReplicaReading& reading);

 private:
  struct Sensor {
    size_t loop_index = 0;
    uint64_t serial_number = 0;
    SensorRequest request;
    ParticipantId participant_id;
    Tick next_tick;
    ReplicaVotes<Bytes> votes{kCandidateCountMax};
  };

  std::map<uint64_t, Sensor> sensors_;
  uint64_t version_ = 0;
  Instant next_lookup_at_ = kNever;
};

}  // namespace tickarena
