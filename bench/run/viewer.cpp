#include "bench/viewer.hpp"

#include <spdlog/spdlog.h>

namespace tickarena::bench {
namespace {

constexpr Duration kJoinRetryDelay = 250ms;
/// Longer waits for a live tick are outages. Routers may send spectators four ticks at a time.
constexpr Duration kStudentWaitMax = 3 * kTickPeriod;
constexpr Duration kSpectatorWaitMax = 9 * kTickPeriod;
/// A view that is live this long after the load ended has the ticks of the last commands.
constexpr Duration kLingerTime = 500ms;
/// Small, so that the router notices a slow viewer within the run.
constexpr size_t kSlowReceiveBufferBytes = 16 << 10;
/// A slow viewer reads in slices of this much of its budget.
constexpr Duration kSlowReadSlice = 50ms;

}  // namespace

Viewer::Viewer(BlockContext& context, const ViewerOptions& options)
    : context_(context), options_(options) {
  if (options.connect_at >= context.group.stop) {
    has_left_ = true;
    return;
  }
  if (!options.is_slow) {
    join_record_ = context.record.add_joins();
    join_record_->set_due_us(to_record_time(options.connect_at));
  }
  context.shard.clock.schedule_task(options.connect_at, [this] { join_arena(); });
}

void Viewer::sample_status(Duration now) {
  if (tick_ && is_live(now)) {
    context_.recorder.record_live_status(now, *tick_);
  }
}

bool Viewer::is_drained() const {
  return has_left_ || options_.is_slow ||
         (last_live_at_ && *last_live_at_ >= context_.group.stop + kLingerTime);
}

void Viewer::disconnect(bool is_end_of_run) {
  const Duration now = get_elapsed();
  if (is_end_of_run && !Viewer::is_drained()) {
    record_gap(now);
    record_outage(now);
    if (!options_.is_student) {
      context_.record.add_lagging_spectator_ticks(tick_.value_or(Tick{}).value);
    }
  }
  has_left_ = true;
  client_.reset();
}

const view::View* Viewer::find_view() const {
  return client_ ? client_->get_view_session().get_view() : nullptr;
}

void Viewer::on_view_update(const client::ViewUpdate& update) {
  const Duration now = update_time_ = get_elapsed();
  if (!context_.recorder.record_update(now, tick_, update)) {
    return;
  }
  const std::optional<Tick> previous_tick = std::exchange(tick_, update.header.tick);
  if (find_view() != nullptr) {
    context_.record.set_view_hash_count(context_.record.view_hash_count() + 1);
  }
  if (!previous_tick && options_.decodes_after_resync) {
    client_->set_decoding(true);
  }
  const bool is_now_live = is_live(now);
  if (is_now_live) {
    context_.recorder.record_live_status(now, *tick_);
  }
  if (options_.is_slow) {
    throttle_reading(now, update.message_size);
    return;
  }
  // Until a viewer is first live, its wait counts as join latency.
  if (!options_.is_student && last_live_at_) {
    context_.recorder.record_arrival(now, *previous_tick, *tick_);
  }
  record_gap(now);
  last_update_at_ = now;
  has_update_on_connection_ = true;
  if (is_now_live) {
    record_outage(now);
    if (!last_live_at_) {
      join_record_->set_live_us(to_record_time(now));
    }
    last_live_at_ = now;
  }
}

void Viewer::prefetch_state(PrefetchStage stage) const {
  if (stage == PrefetchStage::kHeaders) {
    prefetch_object(&context_);
  } else {
    context_.recorder.prefetch_ticks(stage);
  }
}

void Viewer::on_view_status(client::ViewStatus status) {
  if (status == client::ViewStatus::kFailed) {
    spdlog::error("a view session failed: {}", client_->get_view_session().get_failure()->message);
  }
  if (status == client::ViewStatus::kConnecting &&
      std::exchange(has_update_on_connection_, false)) {
    const Duration now = get_elapsed();
    pb::Displacement& displacement = *context_.record.add_displacements();
    displacement.set_viewer_index(options_.index);
    displacement.set_time_us(to_record_time(now));
    handle_displaced(now);
    if (!context_.group.resumes_view && !client_->get_view_session().is_connected()) {
      client_->request_snapshot();
    }
  }
}

void Viewer::on_view_error(const Error& error) {
  context_.recorder.record_error(error);
}

void Viewer::join_arena() {
  if (has_left_) {
    return;
  }
  context_.shard.api.join_arena(context_.link_token, [this](const Result<JoinResponse>& join) {
    if (join && !join->router_urls.empty()) {
      create_client(*join);
      return;
    }
    spdlog::warn("a join failed: {}", join ? "no router is alive" : join.error().message);
    context_.shard.clock.schedule_task(
        get_elapsed() + context_.random.draw_duration(kJoinRetryDelay, 2 * kJoinRetryDelay),
        [this] { join_arena(); });
  });
}

void Viewer::create_client(JoinResponse join) {
  if (has_left_) {
    return;
  }
  const std::vector<std::string>& pinned_urls = context_.shard.router_urls;
  if (!pinned_urls.empty()) {
    join.router_urls = pinned_urls;
    for (std::string& url : join.router_urls) {
      if (url.find("pinned=") == std::string::npos) {
        url += url.find('?') == std::string::npos ? "?pinned=true" : "&pinned=true";
      }
    }
    // Keeps an arena on one router, as the cluster would.
    const size_t first_index = context_.record.arena_index() % join.router_urls.size();
    std::ranges::rotate(join.router_urls, join.router_urls.begin() + std::ptrdiff_t(first_index));
  }
  ClientHost& host = context_.shard.host;
  client::ArenaClientOptions options =
      make_client_options(join, host.get_environment().generate_random());
  options.view.decodes_frames = options_.decodes_frames;
  StreamOptions stream_options;
  if (const auto& link = context_.group.link) {
    stream_options.source_ip_address =
        context_.shard.links->add_client(*link, context_.random.draw());
  }
  if (options_.is_slow) {
    // The viewer must stay on its connection instead of blaming the router for the silence.
    options.view.session.silence_timeout = options.view.session.progress_timeout = 24h;
    stream_options.receive_buffer_bytes = kSlowReceiveBufferBytes;
  }
  client_ = std::make_unique<NativeClient>(
      host, std::move(options), static_cast<client::ArenaObserver&>(*this), stream_options);
  if (pinned_urls.empty()) {
    client_->enable_rejoin(context_.shard.api);
  }
  handle_joined();
}

bool Viewer::is_live(Duration now) const {
  return client_ && client_->get_view_session().get_status(context_.shard.clock.to_instant(now)) ==
                        client::ViewStatus::kLive;
}

void Viewer::record_gap(Duration now) {
  if (!last_update_at_ || !last_live_at_) {
    return;
  }
  pb::TimelineSlot& slot = get_timeline_slot(context_.shard.record, *last_update_at_);
  const int64_t gap_us = to_microseconds(now - *last_update_at_);
  if (options_.is_student) {
    slot.set_student_gap_us(std::max(slot.student_gap_us(), gap_us));
  } else {
    slot.set_spectator_gap_us(std::max(slot.spectator_gap_us(), gap_us));
  }
}

void Viewer::record_outage(Duration now) {
  if (last_live_at_ &&
      now - *last_live_at_ > (options_.is_student ? kStudentWaitMax : kSpectatorWaitMax)) {
    get_timeline_slot(context_.shard.record, *last_live_at_).set_outage_end_us(to_record_time(now));
  }
}

void Viewer::throttle_reading(Duration now, size_t byte_count) {
  const double bytes_per_s = context_.group.slow_read_bytes_per_s;
  if (bytes_per_s == 0) {
    client_->set_view_reading(false);
    return;
  }
  reading_resumes_at_ = std::max(reading_resumes_at_, now - kSlowReadSlice) +
                        to_duration(static_cast<double>(byte_count) / bytes_per_s);
  if (reading_resumes_at_ > now) {
    client_->set_view_reading(false);
    if (std::exchange(is_reading_, false)) {
      resume_reading_when_due();
    }
  }
}

void Viewer::resume_reading_when_due() {
  // The messages of the last read keep arriving after the pause, and postpone its end.
  if (get_elapsed() < reading_resumes_at_) {
    context_.shard.clock.schedule_task(reading_resumes_at_, [this] { resume_reading_when_due(); });
    return;
  }
  is_reading_ = true;
  if (client_) {
    client_->set_view_reading(true);
  }
}

}  // namespace tickarena::bench
