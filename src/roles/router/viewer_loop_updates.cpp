// The part of ViewerLoop that applies the main loop's updates to the audiences.

#include <boost/container/static_vector.hpp>

#include "base/prefetch.hpp"
#include "roles/router/sensor_feed.hpp"
#include "roles/router/viewer_loop.hpp"

namespace tickarena {
namespace {

/// The updates whose cache misses overlap.
constexpr size_t kPrefetchedUpdateCountMax = 32;

}  // namespace

void ViewerLoop::apply_updates(std::vector<FeedUpdate>& updates, Instant posted_at) {
  const Instant now = environment_.get_time();
  updates_late_until_ = now - posted_at > kTickPeriod ? now + 2 * kTickPeriod : now;
  access_.apply_cluster_revocations(token_authority_.get_revocations());
  access_.apply_revocations(updates);
  for (std::span remaining(updates); !remaining.empty();) {
    const std::span batch = remaining.first(std::min(remaining.size(), kPrefetchedUpdateCountMax));
    prefetch_audiences(batch);
    for (FeedUpdate& update : batch) {
      apply_update(update);
    }
    remaining = remaining.subspan(batch.size());
  }
}

void ViewerLoop::prefetch_audiences(std::span<const FeedUpdate> updates) const {
  boost::container::static_vector<const Audience*, kPrefetchedUpdateCountMax> audiences;
  for (const auto& [arena_id, event] : updates) {
    const auto* frame = std::get_if<SharedFrame>(&event);
    if (const auto found = audiences_.find(arena_id);
        frame != nullptr && found != audiences_.end()) {
      prefetch_object(frame->get());
      prefetch_bytes(&found->second, Audience::kFrameBytes);
      audiences.push_back(&found->second);
    }
  }
  for (const PrefetchStage stage : {PrefetchStage::kHeaders, PrefetchStage::kLists}) {
    for (const Audience* audience : audiences) {
      audience->ring.prefetch_oldest_frame(stage);
    }
  }
}

void ViewerLoop::apply_update(FeedUpdate& update) {
  const auto found = audiences_.find(update.arena_id);
  if (found == audiences_.end()) {
    return;
  }
  Audience& audience = found->second;
  FeedUpdate::Event& event = update.event;
  if (const auto* start = std::get_if<StreamStart>(&event)) {
    fan_out_.start_stream(audience, start->generation);
  }
  if (!audience.has_stream_started) {
    return;
  }
  if (auto* frame = std::get_if<SharedFrame>(&event)) {
    fan_out_.add_frame(audience, std::move(*frame));
  } else if (const auto* snapshot = std::get_if<SharedSnapshot>(&event)) {
    fan_out_.set_snapshot(audience, *snapshot);
  } else if (const auto* state = std::get_if<protocol::StreamState>(&event)) {
    fan_out_.set_state(audience, *state);
  } else if (const auto* reading = std::get_if<SharedReading>(&event)) {
    sensors_.send_reading(**reading);
  } else if (const auto* refusal = std::get_if<SensorRefusal>(&event)) {
    refuse_sensor(*refusal);
  } else if (const auto* confirmation = std::get_if<GenerationConfirmation>(&event)) {
    access_.confirm_generation(audience, *confirmation);
  } else if (const auto* error = std::get_if<SharedError>(&event)) {
    fail_audience(audience, **error);
  } else if (std::holds_alternative<UnknownArena>(event)) {
    fail_unknown_audience(audience);
  }
}

void ViewerLoop::refuse_sensor(const SensorRefusal& refusal) {
  if (const Viewer* viewer = sensors_.find_viewer(refusal.sensor_serial_number)) {
    fail_viewer(viewer->stream_id,
                {ErrorCode::kLimitExceeded, fmt::format("the arena has its maximum of {} sensors",
                                                        SensorFeed::kSensorCountMax)});
  }
}

void ViewerLoop::fail_all_audiences(const Error& error) {
  while (!viewers_.empty()) {
    fail_viewer(viewers_.begin()->first, error);
  }
  while (!audiences_.empty()) {
    close_audience(audiences_.begin()->first);
  }
}

void ViewerLoop::fail_unknown_audience(const Audience& audience) {
  const std::string message = fmt::format("arena_id={} does not exist", audience.arena_id);
  for (auto entry = viewers_.begin(); entry != viewers_.end();) {
    if (const Viewer& viewer = (entry++)->second;
        viewer.audience == &audience &&
        (viewer.next_tick != Tick{} || viewer.has_left_generation)) {
      fail_viewer(viewer.stream_id, {ErrorCode::kUnavailable, message + " until it is restored"});
    }
  }
  fail_audience(audience, {ErrorCode::kNotFound, message});
}

void ViewerLoop::fail_audience(const Audience& audience, const Error& error) {
  for (auto entry = viewers_.begin(); entry != viewers_.end();) {
    if (const Viewer& viewer = (entry++)->second; viewer.audience == &audience) {
      fail_viewer(viewer.stream_id, error);
    }
  }
  close_audience(audience.arena_id);
}

void ViewerLoop::close_audience(ArenaId arena_id) {
  callbacks_.send_request({FeedRequest::Kind::kClose, arena_id});
  audiences_.erase(arena_id);
}

}  // namespace tickarena
