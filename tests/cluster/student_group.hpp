#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "client/native/api_client.hpp"
#include "client/native/native_client.hpp"

namespace tickarena {

/// Students on real sockets who each send 25 distinct commands per second, and who record every
/// outcome and every hash that they see. They run only inside the run_ methods.
class StudentGroup final : private Poller {
 public:
  /// `endpoint.token` is that of a student link.
  StudentGroup(const ApiEndpoint& endpoint, size_t student_count);
  ~StudentGroup() override;

  /// Each run_ method throws after kTestTimeout.
  void run_until(const std::string& description, const std::function<bool()>& condition);
  /// Returns once every student has `count` further acknowledgements.
  void run_until_acknowledged(size_t count);
  /// Returns just after the next round of commands has left.
  void run_until_sent();
  /// Stops sending, and returns once every command has its outcome.
  void run_until_resolved();

  /// Makes check_history() expect that every student has changed to a new log generation, and
  /// ignore what the students saw of the previous one.
  void expect_abandoned_ticks();
  /// Makes check_history() expect one further command: the change to the newest engine.
  void expect_engine_upgrade() { expects_engine_upgrade_ = true; }

  [[nodiscard]] bool is_any_view_live() const;
  [[nodiscard]] size_t count_refusals() const;
  /// Returns the longest time between two views of a student since the last call.
  Duration take_longest_gap();

  /// Expects that the log holds each acknowledged command once, at its tick and index, and no
  /// other command, and that its hashes are those that the students saw.
  void check_history(ApiClient& admin, ArenaId arena_id) const;

 private:
  class Student;

  Instant poll() override;

  std::unique_ptr<Runtime> runtime_;
  ClientHost host_;
  GatewayApi api_;
  std::vector<std::unique_ptr<Student>> students_;
  Instant next_send_time_{};
  int32_t command_count_ = 0;
  bool expects_abandoned_ticks_ = false;
  bool expects_engine_upgrade_ = false;
};

}  // namespace tickarena
