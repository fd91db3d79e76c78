#pragma once

#include <functional>
#include <memory>
#include <set>
#include <span>

#include "cluster/token.hpp"
#include "net/http_message.hpp"
#include "roles/gateway/arena_requester.hpp"
#include "roles/gateway/experiment_jobs.hpp"
#include "roles/gateway/placement.hpp"
#include "roles/gateway/subject_revoker.hpp"
#include "roles/gateway/verification_waiter.hpp"

namespace tickarena {

inline constexpr std::string_view kCommandPath = "/v1/commands";

/// The endpoints under /v1 (docs/http-api.md). The route table states who may call each one, and
/// no endpoint runs before that is checked.
class HttpApi {
  struct Call;
  using CallPointer = std::shared_ptr<Call>;

 public:
  using Responder = std::function<void(Result<HttpResponse> response)>;

  /// What a token must open, besides having the route's role.
  enum class Scope {
    /// The token is an admin's or a teacher's account token.
    kAccount,
    /// The token names the arena, or is an admin's, or is the account token of the arena's owner.
    kArena,
    /// As kArena, but a token that names the arena does not suffice.
    kOwnedArena,
  };

  struct Route {
    std::string_view method;
    /// Placeholders are integers: `{id}` is the arena id, and any other one is Call::item_id.
    std::string_view path;
    Role role;
    Scope scope;
    Result<void> (HttpApi::*endpoint)(const CallPointer& call);
    size_t body_bytes_max = 4 << 10;
  };

  [[nodiscard]] static std::span<const Route> get_routes();

  HttpApi(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
          const TokenAuthority& authority);

  /// Authorizes `request` from its header, so that only a permitted caller can upload a scene.
  [[nodiscard]] Result<size_t> get_body_limit(const HttpRequest& request) const;
  /// Calls `respond` once, now or later.
  void handle_request(HttpRequest request, Responder respond);

 private:
  struct Call {
    const Route* route;
    TokenClaims claims;
    /// These two are set unless the route's scope is kAccount.
    ArenaId arena_id;
    pb::ArenaDescription arena;
    /// Set if the path names an experiment, a link or another item.
    uint64_t item_id = 0;
    HttpRequest request;
    Responder respond;
  };

  /// Finds the route and checks everything but ownership, which only the leader knows.
  [[nodiscard]] Result<Call> authorize_request(const HttpRequest& request) const;
  void load_arena(const CallPointer& call);
  void run_endpoint(const CallPointer& call);

  /// Each endpoint either returns an error or responds.
  Result<void> create_arena(const CallPointer& call);
  Result<void> list_arenas(const CallPointer& call);
  Result<void> inspect_arena(const CallPointer& call);
  Result<void> delete_arena(const CallPointer& call);
  Result<void> join_arena(const CallPointer& call);
  Result<void> create_token(const CallPointer& call);
  Result<void> inspect_cluster(const CallPointer& call);
  /// These are in node_endpoints.cpp.
  Result<void> inspect_redundancy(const CallPointer& call);
  Result<void> inspect_drain(const CallPointer& call);
  Result<void> start_drain(const CallPointer& call);
  Result<void> cancel_drain(const CallPointer& call);
  Result<void> remove_node(const CallPointer& call);
  Result<void> submit_node_request(const CallPointer& call, pb::NodeAction action);
  Result<void> revoke_subject(const CallPointer& call);
  Result<void> list_revocations(const CallPointer& call);
  /// These are in access_endpoints.cpp.
  Result<void> create_link(const CallPointer& call);
  Result<void> list_links(const CallPointer& call);
  Result<void> revoke_link(const CallPointer& call);
  Result<void> inspect_roster(const CallPointer& call);
  Result<void> remove_student(const CallPointer& call);
  Result<void> submit_action(const CallPointer& call);
  Result<void> inspect_controls(const CallPointer& call);
  /// These are in experiment_endpoints.cpp.
  Result<void> save_experiment(const CallPointer& call);
  Result<void> list_experiments(const CallPointer& call);
  Result<void> inspect_experiment(const CallPointer& call);
  Result<void> delete_experiment(const CallPointer& call);
  Result<void> import_experiment(const CallPointer& call);
  /// These serve an arena or, if the path names one, an experiment.
  Result<void> export_history(const CallPointer& call);
  Result<void> export_file(const CallPointer& call);
  Result<void> fork_arena(const CallPointer& call);
  /// These are in backup_endpoints.cpp.
  Result<void> list_stored_arenas(const CallPointer& call);
  Result<void> read_stored_data(const CallPointer& call);
  Result<void> reserve_ids(const CallPointer& call);
  Result<void> restore_record(const CallPointer& call);
  Result<void> restore_blob(const CallPointer& call);

  /// Responds with 204 once the leader has applied `request`, which deletes something that existed.
  void submit_deletion(const CallPointer& call, pb::ArenaRequest request);
  /// Responds with the error, or calls `on_found`, after reading the experiment that the path
  /// names.
  void find_experiment(const CallPointer& call,
                       std::function<void(const pb::Experiment&)> on_found);
  /// As find_experiment(), with the range of the experiment that the path names, or of the arena.
  void find_range(const CallPointer& call,
                  std::function<void(const pb::ExperimentHeader&)> on_found);
  /// Responds with the leader's data, arena list or arena description as Protobuf.
  void submit_backup_request(const CallPointer& call, PartitionId partition_id,
                             Result<pb::ArenaRequest> request);
  /// Returns the partition for a new arena.
  Result<PartitionId> select_partition();
  Result<void> submit_creation(const CallPointer& call, pb::CreateArenaRequest creation);
  /// Responds with the error, or calls `on_passed` if the caller may own one more arena.
  void check_arena_quota(const CallPointer& call, const std::function<void()>& on_passed);
  using AccessFormatter = std::function<Result<HttpResponse>(const pb::AccessChangeResult&)>;
  /// Responds with the error, or calls `on_committed`.
  void commit_access_change(const CallPointer& call, pb::AccessChange change,
                            std::function<void(const pb::AccessChangeResult&)> on_committed);
  /// Responds with the error, or with the formatted result once `change` is committed.
  void submit_access_change(const CallPointer& call, pb::AccessChange change,
                            AccessFormatter format_result);
  /// Responds with what the world did with `action`. A gateway gets no frames, so it replays.
  void resolve_action(const CallPointer& call, const pb::SavedAction& action);
  [[nodiscard]] Result<HttpResponse> make_token_response(const TokenClaims& claims) const;
  [[nodiscard]] std::vector<std::string> select_command_urls(ArenaId arena_id);
  [[nodiscard]] std::string generate_identifier();

  Environment& environment_;
  ClusterClient& cluster_;
  const TokenAuthority& authority_;
  ArenaRequester requester_;
  SubjectRevoker revoker_;
  /// One element for each request of a teacher account that is creating an arena.
  std::multiset<std::string> creating_owners_;
  ExperimentJobs jobs_{environment_, requester_};
  VerificationWaiter verification_waiter_{environment_, requester_};
  RouterSelector router_selector_;
  PartitionSelector partition_selector_;
  size_t creation_count_ = 0;
};

[[nodiscard]] tl::unexpected<Error> make_no_partition_error();

}  // namespace tickarena
