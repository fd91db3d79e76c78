#pragma once

#include "dst/admin_client.hpp"

namespace tickarena::dst {

/// Creates arenas, and saves, exports, imports, forks and deletes experiments while faults occur.
/// Checks that whatever was answered stays true ("experiment"), and equals the source arena's log.
class Teacher {
 public:
  Teacher(Harness& harness, AdminClient& admin) : harness_(harness), admin_(admin) {}

  /// May send a request. Call it at each step.
  void advance();
  void set_sending(bool is_sending) { is_sending_ = is_sending; }
  [[nodiscard]] bool has_pending_requests() const { return pending_request_count_ > 0; }

  /// Reads everything back. `histories` has the log of each arena of the harness.
  void check_resources(const std::map<ArenaId, History>& histories);

 private:
  enum class ResourceKind : uint8_t { kEmptyArena, kExperiment, kFork };
  enum class Deletion : uint8_t { kNone, kRequested, kConfirmed };

  /// An arena or an experiment whose creation was answered.
  struct Resource {
    ResourceKind kind = ResourceKind::kEmptyArena;
    /// The arena of the harness whose ticks it has. A fork starts after `last_tick`.
    ArenaId source_id;
    Tick first_tick;
    Tick last_tick;
    /// Its URL path.
    std::string path;
    Deletion deletion = Deletion::kNone;
    /// The distinct results of its exports.
    std::set<Bytes> files;
  };

  void save_experiment();
  void fork_source(const Resource& source);
  void export_resource(Resource& resource);
  void delete_resource(Resource& resource);
  /// Posts `body` to `target`, and records `resource` under the id in the response.
  void create_resource(const std::string& target, Bytes body, Resource resource);
  void send_request(const std::string& method, const std::string& target, Bytes body,
                    GatewayApi::Callback<Bytes> callback);
  /// Returns a random range of committed ticks, with the path of their arena.
  Resource draw_tick_range();
  void report_violation(const Resource& resource, std::string_view description);

  Harness& harness_;
  AdminClient& admin_;
  std::deque<Resource> resources_;
  bool is_sending_ = true;
  int pending_request_count_ = 0;
};

}  // namespace tickarena::dst
