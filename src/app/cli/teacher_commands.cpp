#include "app/cli/teacher_commands.hpp"

#include "app/cli/json_api.hpp"
#include "client/native/native_client.hpp"

namespace tickarena::cli {
namespace {

constexpr Duration kStepTimeout = 15s;

struct OutcomeObserver final : client::ArenaObserver {
  void on_command_applied(const client::AppliedCommand& command) override { outcome = command; }
  void on_command_refused(client::CommandId /*id*/, const Error& error) override {
    outcome = tl::unexpected(error);
  }
  void on_command_session_failed(const Error& error) override { outcome = tl::unexpected(error); }

  std::optional<Result<client::AppliedCommand>> outcome;
};

Result<client::AppliedCommand> apply_command(const ApiEndpoint& endpoint, const Json& join,
                                             const world::Command& command) {
  const auto runtime =
      Runtime::create({.tls = {.trusted_certificate_file = endpoint.trusted_certificate_file}});
  TICKARENA_RETURN_IF_ERROR(runtime);
  Environment& environment = (*runtime)->get_environment();
  ClientHost host(environment);
  OutcomeObserver observer;
  NativeClient participant(
      host,
      client::make_client_options(join.at("token"), /*sends_commands=*/true, join.at("router_urls"),
                                  environment.generate_random()),
      observer);
  // The result is in the frame of the command's tick, so the view must start before it.
  if (!(*runtime)->run_until(
          [&] { return participant.get_view_session().get_header().has_value(); }, kStepTimeout)) {
    return make_error(ErrorCode::kUnavailable, "the arena delivers no ticks; nothing was sent");
  }
  TICKARENA_RETURN_IF_ERROR(participant.submit_command(world::encode_command(command)));
  if (!(*runtime)->run_until([&] { return observer.outcome.has_value(); }, kStepTimeout)) {
    return make_error(ErrorCode::kTimeout, "the command may or may not have been saved");
  }
  return *observer.outcome;
}

}  // namespace

Result<void> send_teacher_command(ApiClient& client, uint64_t arena_id,
                                  const world::Command& command, bool prints_json) {
  TICKARENA_RETURN_IF_ERROR(world::validate_command(command));
  const auto join = request_json(client, "POST", fmt::format("/v1/arenas/{}/join", arena_id));
  TICKARENA_RETURN_IF_ERROR(join);
  const auto applied = apply_command(client.get_endpoint(), *join, command);
  TICKARENA_RETURN_IF_ERROR(applied);
  if (applied->result && applied->result->status != 0) {
    return make_error(ErrorCode::kInvalidArgument, "the command failed at tick {} with status={}",
                      applied->tick,
                      get_status_name(static_cast<world::CommandStatus>(applied->result->status)));
  }
  const char* status = applied->result ? "applied" : "saved";
  fmt::print("{}\n", prints_json ? Json{{"status", status}, {"tick", applied->tick.value}}.dump()
                                 : fmt::format("{} at tick {}", status, applied->tick));
  return {};
}

}  // namespace tickarena::cli
