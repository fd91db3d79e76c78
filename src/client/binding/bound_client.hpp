#pragma once

#include <map>
#include <string>

#include "client/binding/bound_participant.hpp"
#include "client/core/arena_client.hpp"
#include "client/core/input_scheduler.hpp"
#include "client/core/step_counter.hpp"

namespace tickarena::binding {

/// An ArenaClient whose requests and notifications become the events of binding.hpp.
class BoundClient final : public BoundParticipant, private client::ArenaObserver {
 public:
  explicit BoundClient(client::ArenaClientOptions options);

  [[nodiscard]] client::ArenaClient& get_core() { return core_; }
  [[nodiscard]] client::Session& get_path(int socket) {
    return core_.get_path(static_cast<client::PathIndex>(socket));
  }
  [[nodiscard]] client::ViewSession& get_view_session() { return core_.get_view_session(); }
  Instant poll(Instant now);
  void request_input_deadline(Instant now) {
    input_scheduler_.request_deadline(now, get_view_session().get_round_trip_time());
  }

  const view::View* find_view() override { return get_view_session().get_view(); }
  BodyId find_rover(const view::View& view) override;
  bool can_send_commands() override { return core_.get_command_session() != nullptr; }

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

  Result<void> send_command(Instant now, uint64_t id, const world::Command& command,
                            Tick target_tick) override;
  void apply_sensor(std::optional<protocol::SensorSettings> settings) override {
    get_view_session().set_sensor(std::move(settings));
  }
  const protocol::RoverState* find_rover_state() override {
    return get_view_session().find_reading();
  }

  /// The sequencer makes a student wait who had no connection when the round started. This claims
  /// their rover again, which admits them, as soon as the phase may permit it.
  void return_to_round(Instant now);
  uint64_t take_host_id(client::CommandId id);
  void add_failure(const Error& error);

  std::map<client::CommandId, uint64_t> host_ids_;
  BodyId rover_id_;
  /// What return_to_round() has handled. Each round gives the rover a new id.
  uint64_t handled_extension_hash_ = 0;
  BodyId handled_rover_id_;
  /// The unresolved claim of return_to_round(), which the host does not see.
  std::optional<client::CommandId> claim_id_;
  LogGeneration generation_;
  client::StepCounter step_counter_;
  client::InputScheduler input_scheduler_;
  /// The tick of a frame that arrived since the last poll(), which follows each message.
  std::optional<Tick> arrived_tick_;
  std::array<EventSocket, client::kPathCount> sockets_{{{*this, 0}, {*this, 1}}};
  client::ArenaClient core_;
};

}  // namespace tickarena::binding
