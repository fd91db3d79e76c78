#include "roles/router/feed_table.hpp"

namespace tickarena {

ArenaFeed& FeedTable::open_feed(ArenaId arena_id) {
  std::shared_ptr<ArenaFeed>& feed = feeds_[arena_id];
  if (!feed) {
    feed = std::make_shared<ArenaFeed>(context_, arena_id);
    feed->use_links();
    feed->watch();
  }
  return *feed;
}

void FeedTable::handle_request(size_t loop_index, const FeedRequest& request) {
  ArenaFeed& feed = open_feed(request.arena_id);
  switch (request.kind) {
    case FeedRequest::Kind::kOpen:
      feed.add_loop(loop_index);
      break;
    case FeedRequest::Kind::kClose:
      feed.remove_loop(loop_index);
      break;
    case FeedRequest::Kind::kDeferFrames:
    case FeedRequest::Kind::kExpediteFrames:
      feed.set_frames_deferred(loop_index, request.kind == FeedRequest::Kind::kDeferFrames);
      break;
    case FeedRequest::Kind::kAddStudent:
      feed.add_student();
      break;
    case FeedRequest::Kind::kSnapshot:
      feed.request_snapshot(request.tick);
      break;
    case FeedRequest::Kind::kRevocations:
      feed.send_watch();
      break;
    case FeedRequest::Kind::kAddSensor:
      if (!feed.get_sensors().add_sensor(context_.environment.generate_random(), loop_index,
                                         request.sensor_serial_number, *request.sensor)) {
        context_.pending_updates[loop_index].add_update(
            request.arena_id, SensorRefusal{request.sensor_serial_number});
      }
      break;
    case FeedRequest::Kind::kRemoveSensor:
      feed.get_sensors().remove_sensor(loop_index, request.sensor_serial_number);
      break;
  }
}

void FeedTable::advance_feeds(Instant now) {
  for (auto entry = feeds_.begin(); entry != feeds_.end();) {
    if (ArenaFeed& feed = *entry->second; feed.is_unused()) {
      feed.stop();
      feeds_.erase(entry++);
    } else {
      feed.advance_if_idle(now);
      ++entry;
    }
  }
}

}  // namespace tickarena
