#pragma once

#include <deque>
#include <map>

#include "client/native/native_client.hpp"
#include "dst/simulated_cluster.hpp"
#include "dst/simulation_log.hpp"

namespace tickarena {

/// A production client that steers a rover and records what it sees. Times are the simulation's.
class RecordingStudent final : public client::ArenaObserver {
 public:
  RecordingStudent(const Simulation& simulation, ClientHost& host, ArenaId id,
                   const JoinResponse& join);

  ArenaId arena_id;
  /// Without their payloads.
  std::vector<client::ViewUpdate> updates;
  std::vector<Instant> update_times;
  std::vector<Instant> acknowledgement_times;
  NativeClient client;

 private:
  void on_command_acknowledged(client::CommandId id,
                               const protocol::Acknowledgement& acknowledgement) override;
  void on_view_update(const client::ViewUpdate& update) override;
  void on_view_error(const Error& error) override;

  const Simulation& simulation_;
};

/// Production nodes in virtual time, with arenas that have one student on each router.
class ClassroomCluster {
 public:
  using Nodes = std::vector<dst::SimulatedNode*>;

  /// Returns once every student is live.
  ClassroomCluster(uint64_t seed, const dst::ClusterShape& shape, size_t arena_count);

  /// Joins the first arena, with all router URLs of the response.
  RecordingStudent& add_student();
  /// Connects a student with `token` to one router, without the commands of the other students.
  RecordingStudent& connect_student(const std::string& token, const dst::SimulatedNode& router);
  /// Sends `request` with `token`, and sets the result once the response has arrived.
  std::shared_ptr<std::optional<HttpResponse>> start_request(const dst::SimulatedNode& gateway,
                                                             const std::string& token,
                                                             HttpRequest request);
  /// As start_request(), and waits for the response.
  HttpResponse send_request(const dst::SimulatedNode& gateway, const std::string& token,
                            HttpRequest request);
  /// Throws if `condition` is still false after `timeout`.
  void run_until(const std::function<bool()>& condition, Duration timeout = 30s);
  /// Runs for `duration`. Returns the longest time for which a student got no tick, or no
  /// acknowledgement, in milliseconds.
  double measure_gap_ms(Duration duration);
  /// Blocks or unblocks the direction from each of `sources` to each of `targets`.
  void set_blocked(const Nodes& sources, const Nodes& targets, bool is_blocked = true);
  [[nodiscard]] bool are_all_students_live() const;
  /// Returns the verified state hashes in the log of `arena_id`, by tick.
  [[nodiscard]] std::map<Tick, uint64_t> read_logged_hashes(ArenaId arena_id);

  Simulation simulation;
  dst::SimulationLog log{simulation};
  dst::SimulatedCluster cluster;
  std::vector<ArenaId> arena_ids;
  SimulatedMachine& client_machine;
  Environment& client_environment;
  std::vector<RecordingStudent*> students;

 private:
  /// Repeats the request that `send_request` makes until it succeeds.
  template <typename Value, typename SendRequest>
  Value call_api(SendRequest send_request);
  void send_commands();

  GatewayApi& api_;
  ClientHost* host_ = nullptr;
  std::string admin_token_;
};

}  // namespace tickarena
