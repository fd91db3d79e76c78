#include "roles/gateway/api/http_routes.hpp"

#include <array>

#include "base/limits.hpp"
#include "history/experiment/experiment_importer.hpp"
#include "roles/gateway/api/endpoints.hpp"

namespace tickarena {
namespace {

/// Leaves room for the escapes of a scene document that is sent as a JSON string.
constexpr size_t kSceneBodyBytesMax = 2 * limits::kSceneBytesMax;
/// Holds the participant ids of a whole roster.
constexpr size_t kRosterBodyBytesMax = 32 << 10;
/// Holds the names of 1,000 participants.
constexpr size_t kNamesBodyBytesMax = 256 << 10;
/// Holds a source of the maximum size in which every other character is escaped.
constexpr size_t kProgramBodyBytesMax = 256 << 10;
/// Below the log's limit for uncommitted entries.
constexpr size_t kRestoreBodyBytesMax = size_t{15} << 20;

template <typename Group>
Group& get_owner(Endpoints& endpoints, Result<void> (Group::* /*member*/)(const CallPointer&)) {
  return endpoints.get_group<Group>();
}

template <auto kMember>
Result<void> call_member(Endpoints& endpoints, const CallPointer& call) {
  return (get_owner(endpoints, kMember).*kMember)(call);
}

}  // namespace

std::span<const ApiRoute> get_api_routes() {
  using enum Role;
  using enum ApiRoute::Scope;
  using enum ApiRoute::Effect;
  static constexpr auto kRoutes = std::to_array<ApiRoute>({
      {"POST", "/v1/arenas", kTeacher, kAccount, call_member<&ArenaEndpoints::create_arena>, kNone,
       kSceneBodyBytesMax},
      {"GET", "/v1/arenas", kTeacher, kAccount, call_member<&ArenaEndpoints::list_arenas>},
      {"GET", "/v1/arenas/{id}", kTeacher, kArena, call_member<&ArenaEndpoints::inspect_arena>},
      {"DELETE", "/v1/arenas/{id}", kTeacher, kOwnedArena,
       call_member<&ArenaEndpoints::delete_arena>},
      {"POST", "/v1/arenas/{id}/settings", kTeacher, kOwnedArena,
       call_member<&ArenaEndpoints::change_settings>},
      {"POST", "/v1/arenas/{id}/links", kTeacher, kArena,
       call_member<&AccessEndpoints::create_link>},
      {"GET", "/v1/arenas/{id}/links", kTeacher, kArena, call_member<&AccessEndpoints::list_links>},
      {"DELETE", "/v1/arenas/{id}/links/{link_id}", kTeacher, kArena,
       call_member<&AccessEndpoints::revoke_link>},
      {"GET", "/v1/arenas/{id}/roster", kTeacher, kArena,
       call_member<&AccessEndpoints::inspect_roster>},
      {"POST", "/v1/arenas/{id}/roster/clear", kTeacher, kArena,
       call_member<&AccessEndpoints::clear_offline_students>, kNone, kRosterBodyBytesMax},
      {"GET", "/v1/arenas/{id}/participants", kTeacher, kArena,
       call_member<&AccessEndpoints::list_participants>},
      {"DELETE", "/v1/arenas/{id}/participants/{participant_id}", kTeacher, kArena,
       call_member<&AccessEndpoints::remove_student>},
      {"POST", "/v1/arenas/{id}/actions", kTeacher, kArena,
       call_member<&AccessEndpoints::submit_action>},
      {"GET", "/v1/arenas/{id}/controls", kTeacher, kArena,
       call_member<&AccessEndpoints::inspect_controls>},
      {"GET", "/v1/arenas/{id}/objects", kStudent, kArena,
       call_member<&AccessEndpoints::inspect_objects>},
      {"GET", "/v1/arenas/{id}/results", kTeacher, kArena,
       call_member<&MatchEndpoints::inspect_results>},
      {"GET", "/v1/arenas/{id}/names", kSpectator, kArena,
       call_member<&MatchEndpoints::list_approved_names>},
      {"POST", "/v1/arenas/{id}/names", kTeacher, kArena,
       call_member<&MatchEndpoints::approve_names>, kNone, kNamesBodyBytesMax},
      {"GET", "/v1/arenas/{id}/scene", kStudent, kArena,
       call_member<&SceneEndpoint::inspect_scene>},
      {"GET", "/v1/arenas/{id}/scene/document", kTeacher, kArena,
       call_member<&AccessEndpoints::export_scene>},
      {"GET", "/v1/arenas/{id}/programs", kStudent, kArena,
       call_member<&ProgramEndpoints::list_programs>},
      {"POST", "/v1/arenas/{id}/programs", kStudent, kArena,
       call_member<&ProgramEndpoints::save_program>, kNone, kProgramBodyBytesMax},
      {"GET", "/v1/arenas/{id}/programs/{program_id}", kStudent, kArena,
       call_member<&ProgramEndpoints::inspect_program>},
      {"POST", "/v1/arenas/{id}/programs/{program_id}", kStudent, kArena,
       call_member<&ProgramEndpoints::save_program>, kNone, kProgramBodyBytesMax},
      {"DELETE", "/v1/arenas/{id}/programs/{program_id}", kStudent, kArena,
       call_member<&ProgramEndpoints::delete_program>},
      {"POST", "/v1/arenas/{id}/inputs", kStudent, kArena,
       call_member<&ProgramEndpoints::report_input>},
      {"GET", "/v1/arenas/{id}/history", kTeacher, kArena,
       call_member<&ExperimentEndpoints::export_history>},
      {"POST", "/v1/arenas/{id}/experiments", kTeacher, kArena,
       call_member<&ExperimentEndpoints::save_experiment>},
      {"GET", "/v1/arenas/{id}/experiments", kSpectator, kArena,
       call_member<&ExperimentEndpoints::list_experiments>},
      {"GET", "/v1/arenas/{id}/experiments/{experiment_id}", kSpectator, kArena,
       call_member<&ExperimentEndpoints::inspect_experiment>},
      {"DELETE", "/v1/arenas/{id}/experiments/{experiment_id}", kTeacher, kOwnedArena,
       call_member<&ExperimentEndpoints::delete_experiment>},
      {"GET", "/v1/arenas/{id}/experiments/{experiment_id}/history", kSpectator, kArena,
       call_member<&ExperimentEndpoints::export_history>},
      {"GET", "/v1/arenas/{id}/experiments/{experiment_id}/file", kSpectator, kArena,
       call_member<&ExperimentEndpoints::export_file>},
      {"POST", "/v1/arenas/{id}/experiments/{experiment_id}/fork", kTeacher, kOwnedArena,
       call_member<&ExperimentEndpoints::fork_arena>},
      {"GET", "/v1/arenas/{id}/file", kTeacher, kArena,
       call_member<&ExperimentEndpoints::export_file>},
      {"POST", "/v1/arenas/{id}/fork", kTeacher, kOwnedArena,
       call_member<&ExperimentEndpoints::fork_arena>},
      {"POST", "/v1/experiments", kTeacher, kAccount,
       call_member<&ImportEndpoint::import_experiment>, kNone, kExperimentFileBytesMax,
       /*is_body_streamed=*/true},
      {"GET", "/v1/backup/arenas", kAdmin, kAccount,
       call_member<&BackupEndpoints::list_stored_arenas>},
      {"GET", "/v1/backup/data", kAdmin, kAccount, call_member<&BackupEndpoints::read_stored_data>},
      {"POST", "/v1/restore/reservation", kAdmin, kAccount,
       call_member<&BackupEndpoints::reserve_ids>},
      {"POST", "/v1/restore/record", kAdmin, kAccount,
       call_member<&BackupEndpoints::restore_record>, kNone, kRestoreBodyBytesMax},
      {"POST", "/v1/restore/blob", kAdmin, kAccount, call_member<&BackupEndpoints::restore_blob>,
       kNone, kRestoreBodyBytesMax},
      {"POST", "/v1/arenas/{id}/join", kSpectator, kArena, call_member<&JoinEndpoint::join_arena>,
       kAddsParticipant},
      {"POST", "/v1/join", kSpectator, kArena, call_member<&JoinEndpoint::join_arena>,
       kAddsParticipant},
      {"POST", "/v1/tokens", kAdmin, kAccount, call_member<&TokenEndpoints::create_token>},
      {"POST", "/v1/revocations", kAdmin, kAccount, call_member<&TokenEndpoints::revoke_subject>},
      {"GET", "/v1/revocations", kAdmin, kAccount, call_member<&TokenEndpoints::list_revocations>},
      {"GET", "/v1/cluster", kAdmin, kAccount, call_member<&NodeEndpoints::inspect_cluster>},
      {"POST", "/v1/cluster/finalize-upgrade", kAdmin, kAccount,
       call_member<&NodeEndpoints::finalize_upgrade>},
      {"GET", "/v1/cluster/redundancy", kAdmin, kAccount,
       call_member<&NodeEndpoints::inspect_redundancy>},
      {"POST", "/v1/nodes/{node_id}/replace-controller", kAdmin, kAccount,
       call_member<&NodeEndpoints::replace_controller>},
      {"GET", "/v1/nodes/{node_id}/drain", kAdmin, kAccount,
       call_member<&NodeEndpoints::inspect_drain>},
      {"POST", "/v1/nodes/{node_id}/drain", kAdmin, kAccount,
       call_member<&NodeEndpoints::start_drain>},
      {"DELETE", "/v1/nodes/{node_id}/drain", kAdmin, kAccount,
       call_member<&NodeEndpoints::cancel_drain>},
      {"DELETE", "/v1/nodes/{node_id}", kAdmin, kAccount, call_member<&NodeEndpoints::remove_node>},
  });
  return kRoutes;
}

}  // namespace tickarena
