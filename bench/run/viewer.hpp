#pragma once

#include <memory>
#include <optional>

#include "base/random.hpp"
#include "bench/link_emulator.hpp"
#include "bench/run_clock.hpp"
#include "bench/view_recorder.hpp"
#include "client/native/native_client.hpp"

namespace tickarena::bench {

/// What the blocks of one generator process share.
struct ShardContext {
  const Workload& workload;
  ClientHost& host;
  GatewayApi& api;
  RunClock& clock;
  pb::ShardRecord& record;
  const std::vector<std::string>& router_urls;
  /// Null unless one of the blocks has a link.
  LinkEmulator* links;
};

/// What the clients of one block share.
struct BlockContext {
  ShardContext& shard;
  const ArenaGroup& group;
  std::string link_token;
  pb::BlockRecord& record;
  ViewRecorder recorder;
  Random random;
};

struct ViewerOptions {
  /// Unique within the block.
  uint32_t index = 0;
  Duration connect_at{};
  bool is_student = false;
  bool is_slow = false;
  bool decodes_frames = false;
  bool decodes_after_resync = false;
};

/// One spectator, or the viewing part of a student. It joins through the HTTP API like any user.
/// Timers refer to it, so it must live until the event loop stops.
class Viewer : protected client::ArenaObserver {
 public:
  Viewer(BlockContext& context, const ViewerOptions& options);

  /// Records whether the view claims to be live at `now`.
  void sample_status(Duration now);
  /// Returns true once nothing that the load caused is still to arrive.
  [[nodiscard]] virtual bool is_drained() const;
  /// Leaves the arena. With `is_end_of_run`, records what the viewer is still waiting for.
  void disconnect(bool is_end_of_run);

  [[nodiscard]] const ViewerOptions& get_options() const { return options_; }
  [[nodiscard]] bool has_been_live() const { return last_live_at_.has_value(); }
  /// Returns null unless the viewer decodes frames and has a view.
  [[nodiscard]] const view::View* find_view() const;

 protected:
  /// Called once the client exists.
  virtual void handle_joined() {}
  /// Called when the router connection is lost.
  virtual void handle_displaced(Duration /*now*/) {}
  void on_view_update(const client::ViewUpdate& update) override;
  void prefetch_state(PrefetchStage stage) const override;
  /// Returns the time of the last on_view_update().
  [[nodiscard]] Duration get_update_time() const { return update_time_; }

  [[nodiscard]] BlockContext& get_context() const { return context_; }
  [[nodiscard]] Duration get_elapsed() const { return context_.shard.clock.get_elapsed(); }
  /// Returns null before the join and after disconnect().
  [[nodiscard]] NativeClient* find_client() const { return client_.get(); }

 private:
  void on_view_status(client::ViewStatus status) override;
  void on_view_error(const Error& error) override;

  void join_arena();
  void create_client(JoinResponse join);
  [[nodiscard]] bool is_live(Duration now) const;
  void record_gap(Duration now);
  void record_outage(Duration now);
  void throttle_reading(Duration now, size_t byte_count);
  void resume_reading_when_due();

  BlockContext& context_;
  ViewerOptions options_;
  std::unique_ptr<NativeClient> client_;
  pb::JoinRecord* join_record_ = nullptr;
  bool has_left_ = false;
  std::optional<Tick> tick_;
  Duration update_time_{};
  std::optional<Duration> last_update_at_;
  bool has_update_on_connection_ = false;
  /// The last update that left the view live.
  std::optional<Duration> last_live_at_;
  /// A slow viewer's read budget is used up until this time.
  Duration reading_resumes_at_{};
  bool is_reading_ = true;
};

}  // namespace tickarena::bench
