// The route table. Each route also has an entry in openapi.json and a row in tests/access.
#include <array>

#include "base/limits.hpp"
#include "history/experiment/experiment_importer.hpp"
#include "roles/gateway/http_api.hpp"

namespace tickarena {
namespace {

/// Leaves room for the escapes of a scene document that is sent as a JSON string.
constexpr size_t kSceneBodyBytesMax = 2 * limits::kSceneBytesMax;
/// Below the log's limit for uncommitted entries.
constexpr size_t kRestoreBodyBytesMax = size_t{15} << 20;

}  // namespace

std::span<const HttpApi::Route> HttpApi::get_routes() {
  using enum Role;
  using enum Scope;
  static constexpr auto kRoutes = std::to_array<Route>({
      {"POST", "/v1/arenas", kTeacher, kAccount, &HttpApi::create_arena, kSceneBodyBytesMax},
      {"GET", "/v1/arenas", kTeacher, kAccount, &HttpApi::list_arenas},
      {"GET", "/v1/arenas/{id}", kTeacher, kArena, &HttpApi::inspect_arena},
      {"DELETE", "/v1/arenas/{id}", kTeacher, kOwnedArena, &HttpApi::delete_arena},
      {"POST", "/v1/arenas/{id}/links", kTeacher, kArena, &HttpApi::create_link},
      {"GET", "/v1/arenas/{id}/links", kTeacher, kArena, &HttpApi::list_links},
      {"DELETE", "/v1/arenas/{id}/links/{link_id}", kTeacher, kArena, &HttpApi::revoke_link},
      {"GET", "/v1/arenas/{id}/roster", kTeacher, kArena, &HttpApi::inspect_roster},
      {"DELETE", "/v1/arenas/{id}/participants/{participant_id}", kTeacher, kArena,
       &HttpApi::remove_student},
      {"POST", "/v1/arenas/{id}/actions", kTeacher, kArena, &HttpApi::submit_action},
      {"GET", "/v1/arenas/{id}/controls", kTeacher, kArena, &HttpApi::inspect_controls},
      {"GET", "/v1/arenas/{id}/history", kTeacher, kArena, &HttpApi::export_history},
      {"POST", "/v1/arenas/{id}/experiments", kTeacher, kArena, &HttpApi::save_experiment},
      {"GET", "/v1/arenas/{id}/experiments", kSpectator, kArena, &HttpApi::list_experiments},
      {"GET", "/v1/arenas/{id}/experiments/{experiment_id}", kSpectator, kArena,
       &HttpApi::inspect_experiment},
      {"DELETE", "/v1/arenas/{id}/experiments/{experiment_id}", kTeacher, kOwnedArena,
       &HttpApi::delete_experiment},
      {"GET", "/v1/arenas/{id}/experiments/{experiment_id}/history", kSpectator, kArena,
       &HttpApi::export_history},
      {"GET", "/v1/arenas/{id}/experiments/{experiment_id}/file", kSpectator, kArena,
       &HttpApi::export_file},
      {"POST", "/v1/arenas/{id}/experiments/{experiment_id}/fork", kTeacher, kOwnedArena,
       &HttpApi::fork_arena},
      {"GET", "/v1/arenas/{id}/file", kTeacher, kArena, &HttpApi::export_file},
      {"POST", "/v1/arenas/{id}/fork", kTeacher, kOwnedArena, &HttpApi::fork_arena},
      {"POST", "/v1/experiments", kTeacher, kAccount, &HttpApi::import_experiment,
       kExperimentFileBytesMax},
      {"GET", "/v1/backup/arenas", kAdmin, kAccount, &HttpApi::list_stored_arenas},
      {"GET", "/v1/backup/data", kAdmin, kAccount, &HttpApi::read_stored_data},
      {"POST", "/v1/restore/reservation", kAdmin, kAccount, &HttpApi::reserve_ids},
      {"POST", "/v1/restore/record", kAdmin, kAccount, &HttpApi::restore_record,
       kRestoreBodyBytesMax},
      {"POST", "/v1/restore/blob", kAdmin, kAccount, &HttpApi::restore_blob, kRestoreBodyBytesMax},
      {"POST", "/v1/arenas/{id}/join", kSpectator, kArena, &HttpApi::join_arena},
      {"POST", "/v1/join", kSpectator, kArena, &HttpApi::join_arena},
      {"POST", "/v1/tokens", kAdmin, kAccount, &HttpApi::create_token},
      {"POST", "/v1/revocations", kAdmin, kAccount, &HttpApi::revoke_subject},
      {"GET", "/v1/revocations", kAdmin, kAccount, &HttpApi::list_revocations},
      {"GET", "/v1/cluster", kAdmin, kAccount, &HttpApi::inspect_cluster},
      {"GET", "/v1/cluster/redundancy", kAdmin, kAccount, &HttpApi::inspect_redundancy},
      {"GET", "/v1/nodes/{node_id}/drain", kAdmin, kAccount, &HttpApi::inspect_drain},
      {"POST", "/v1/nodes/{node_id}/drain", kAdmin, kAccount, &HttpApi::start_drain},
      {"DELETE", "/v1/nodes/{node_id}/drain", kAdmin, kAccount, &HttpApi::cancel_drain},
      {"DELETE", "/v1/nodes/{node_id}", kAdmin, kAccount, &HttpApi::remove_node},
  });
  return kRoutes;
}

}  // namespace tickarena
