#include "roles/router/sensor_feed.hpp"

#include <algorithm>
#include <set>

#include "base/coverage.hpp"

namespace tickarena {

bool SensorFeed::add_sensor(uint64_t key, size_t loop_index, uint64_t serial_number,
                            const SensorRequest& request) {
  next_lookup_at_ = Instant::min();
  return sensors_.size() < kSensorCountMax &&
         sensors_.try_emplace(key, Sensor{loop_index, serial_number, request}).second;
}

void SensorFeed::remove_sensor(size_t loop_index, uint64_t serial_number) {
  const auto found = std::ranges::find_if(sensors_, [&](const auto& entry) {
    return entry.second.loop_index == loop_index && entry.second.serial_number == serial_number;
  });
  if (found != sensors_.end()) {
    sensors_.erase(found);
    ++version_;
  }
}

void SensorFeed::start_generation() {
  for (auto& [key, sensor] : sensors_) {
    sensor = {sensor.loop_index, sensor.serial_number, sensor.request};
    next_lookup_at_ = Instant::min();
  }
}

void SensorFeed::request_participants(ArenaId arena_id, NodeId leader_id, PeerOutbox& outbox,
                                      Instant now) {
  if (now < next_lookup_at_) {
    return;
  }
  std::set<std::string> subjects;
  for (const auto& [key, sensor] : sensors_) {
    if (sensor.participant_id == ParticipantId{}) {
      subjects.insert(sensor.request.subject);
    }
  }
  for (const std::string& subject : subjects) {
    pb::ParticipantLookup& lookup = *outbox.get_watch_request(leader_id).add_participant_lookups();
    lookup.set_arena_id(arena_id.value);
    lookup.set_subject(subject);
  }
  next_lookup_at_ = subjects.empty() ? kNever : now + kLookupInterval;
}

void SensorFeed::set_participant(const std::string& subject, ParticipantId participant_id) {
  for (auto& [key, sensor] : sensors_) {
    if (sensor.participant_id == ParticipantId{} && sensor.request.subject == subject) {
      sensor.participant_id = participant_id;
      ++version_;
    }
  }
}

void SensorFeed::append_sensors(pb::SensorSet& output) const {
  for (const auto& [key, sensor] : sensors_) {
    if (sensor.participant_id == ParticipantId{}) {
      continue;
    }
    const protocol::SensorSettings& settings = sensor.request.message.settings;
    pb::Sensor& entry = *output.add_sensors();
    entry.set_key(key);
    entry.set_participant_id(sensor.participant_id.value);
    entry.set_range_max(settings.range_max);
    entry.mutable_ray_angles()->Add(settings.ray_angles.begin(), settings.ray_angles.end());
  }
}

std::optional<SensorFeed::Match> SensorFeed::add_reading(ReplicaId replica_id,
                                                         const pb::ReplicaReading& reading) {
  const Tick tick{reading.tick()};
  const auto found = sensors_.find(reading.key());
  if (found == sensors_.end() || tick < found->second.next_tick) {
    return std::nullopt;
  }
  Sensor& sensor = found->second;
  const auto [match, has_mismatch] = sensor.votes.add_vote(tick, replica_id, reading.payload());
  if (has_mismatch) {
    record_coverage("router.reading_mismatch");
  }
  if (match == nullptr) {
    return std::nullopt;
  }
  sensor.next_tick = tick.next();
  sensor.votes.remove_votes([&](const auto& vote) { return vote.tick <= tick; });
  const protocol::SensorReading message{sensor.request.message.sensor_id, reading.payload()};
  return Match{sensor.loop_index, std::make_shared<const VerifiedReading>(VerifiedReading{
                                      sensor.serial_number, tick, protocol::encode(message)})};
}

void SensorFeed::set_replicas(const std::vector<CountedReplica>& replicas) {
  for (auto& [key, sensor] : sensors_) {
    sensor.votes.remove_votes([&](const auto& vote) {
      return std::ranges::count(replicas, vote.replica_id, &CountedReplica::id) == 0;
    });
  }
}

}  // namespace tickarena
