#pragma once

#include <deque>
#include <map>
#include <string>

#include "client/binding/handle.hpp"
#include "client/core/arena_client.hpp"
#include "client/core/step_counter.hpp"

namespace tickarena::binding {

/// An ArenaClient whose requests and notifications become the events of binding.hpp. The host
/// empties the event queue after every call, which bounds it.
class BoundClient final : public Handle, private client::ArenaObserver {
 public:
  explicit BoundClient(client::ArenaClientOptions options);

  [[nodiscard]] client::ArenaClient& get_core() { return core_; }
  [[nodiscard]] client::Session& get_path(int socket) {
    return core_.get_path(static_cast<client::PathIndex>(socket));
  }
  [[nodiscard]] client::ViewSession& get_view_session() { return core_.get_view_session(); }
  Instant poll(Instant now);
  uint64_t submit_command(Instant now, std::string_view text, double target_tick);
  /// Outputs the oldest event and returns its size, or 0.
  size_t take_event();

  const view::View* find_view() override { return get_view_session().get_view(); }
  BodyId find_rover(const view::View& view) override;
  std::optional<view::Pose> find_sensed_pose() override {
    const protocol::RoverState* state = get_view_session().find_reading();
    return state != nullptr ? std::optional(view::Pose{state->x, state->y, state->angle})
                            : std::nullopt;
  }

 private:
  class EventSocket final : public client::Socket {
   public:
    EventSocket(BoundClient& client, int socket)
        : client_(client), fields_(fmt::format(R"(,"socket":{})", socket)) {}
    void connect(const std::string& url) override { client_.add_event("connect", fields_, url); }
    void send(ByteView message) override { client_.add_event("send", fields_, message); }
    void close() override { client_.add_event("close", fields_); }

   private:
    BoundClient& client_;
    std::string fields_;
  };

  void on_epoch_opened(const protocol::EpochOpened& opened) override;
  void on_command_pending(client::CommandId id) override;
  void on_command_acknowledged(client::CommandId id,
                               const protocol::Acknowledgement& acknowledgement) override;
  void on_command_refused(client::CommandId id, const Error& error) override;
  void on_command_applied(const client::AppliedCommand& command) override;
  void on_command_session_failed(const Error& error) override { add_failure(error); }
  void on_view_update(const client::ViewUpdate& update) override;
  void on_view_status(client::ViewStatus status) override;

  Result<client::CommandId> submit_to_core(Instant now, std::string_view text, double target_tick);
  uint64_t take_host_id(client::CommandId id);
  void add_refusal(uint64_t host_id, const Error& error);
  void add_failure(const Error& error);
  /// `fields` is empty or starts with a comma.
  void add_event(std::string_view type, std::string_view fields, ByteView payload = {});

  std::deque<Bytes> events_;
  /// The host's ids also count commands that never reached the core.
  uint64_t last_host_id_ = 0;
  std::map<client::CommandId, uint64_t> host_ids_;
  BodyId rover_id_;
  client::StepCounter step_counter_;
  std::array<EventSocket, client::kPathCount> sockets_{{{*this, 0}, {*this, 1}}};
  client::ArenaClient core_;
};

}  // namespace tickarena::binding
