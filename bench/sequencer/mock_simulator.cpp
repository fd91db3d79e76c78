#include "sequencer_bench/mock_simulator.hpp"

#include "base/assert.hpp"
#include "base/hash.hpp"
#include "base/random.hpp"
#include "compression/compression.hpp"

namespace tickarena::bench {
namespace {

constexpr Duration kReportInterval = 8ms;
/// Incompressible.
constexpr size_t kCheckpointBytes = 8192;

}  // namespace

MockSimulator::MockSimulator(Environment& environment, PeerNetwork& network)
    : environment_(environment), network_(network) {
  for (Random random(1); checkpoint_.size() < kCheckpointBytes;) {
    ByteWriter(checkpoint_).write(random.draw());
  }
  network.add_handler(Channel::kReplica, *this);
  environment.add_poller(*this);
}

void MockSimulator::on_peer_message(NodeId node_id, Channel /*channel*/, ByteView message) {
  pb::LeaderMessage parsed;
  TICKARENA_ASSERT(parsed.ParseFromArray(message.data(), static_cast<int>(message.size())));
  for (const pb::ReplicaAssignment& assignment : parsed.assignment_update().assignments()) {
    replica_ids_[assignment.arena_id()] = assignment.replica_id();
  }
  for (const pb::CommittedTick& tick : parsed.tick_batch().ticks()) {
    handle_tick(node_id, tick);
  }
  tick_count_ += parsed.tick_batch().ticks_size();
  if (parsed.has_upload_request()) {
    pb::SimulatorMessage response;
    pb::CheckpointUpload& upload = *response.mutable_checkpoint_upload();
    upload.set_arena_id(parsed.upload_request().arena_id());
    upload.set_tick(parsed.upload_request().tick());
    upload.set_data(compress_blob(checkpoint_));
    network_.send(node_id, Channel::kReplica, response, Lane::kBulk);
  }
}

void MockSimulator::handle_tick(NodeId leader_id, const pb::CommittedTick& tick) {
  const uint64_t hash = mix_bits(mix_bits(tick.arena_id()) + tick.tick());
  pb::HashReport& report = *reports_[leader_id].mutable_hash_reports()->add_reports();
  report.set_arena_id(tick.arena_id());
  report.set_replica_id(replica_ids_[tick.arena_id()]);
  report.set_first_tick(tick.tick());
  report.add_state_hashes(hash);
  report.add_frame_hashes(hash);
  if (tick.requests_checkpoint()) {
    pb::SimulatorMessage message;
    pb::CheckpointDigest& digest = *message.mutable_checkpoint_digest();
    digest.set_arena_id(tick.arena_id());
    digest.set_replica_id(report.replica_id());
    digest.set_tick(tick.tick());
    digest.set_digest(hash_bytes(checkpoint_));
    network_.send(leader_id, Channel::kReplica, message);
  }
}

Instant MockSimulator::poll() {
  if (const Instant now = environment_.get_time(); now >= next_report_time_) {
    next_report_time_ = now + kReportInterval;
    for (auto& [leader_id, message] : reports_) {
      if (!message.hash_reports().reports().empty()) {
        network_.send(leader_id, Channel::kReplica, message);
        message.mutable_hash_reports()->Clear();
      }
    }
  }
  return next_report_time_;
}

}  // namespace tickarena::bench
