#pragma once

#include <map>

#include "dst/admin_client.hpp"

namespace tickarena::dst {

/// A teacher account that creates, lists, configures and deletes arenas concurrently, through all
/// gateways. Checks its quotas ("quota"), that no idempotency key has two arenas ("duplicate"), and
/// that its lists have exactly the arenas that exist ("listing").
class Account {
 public:
  Account(Harness& harness, AdminClient& admin, const std::string& owner);

  /// May send requests. Call it at each step.
  void advance();
  void set_sending(bool is_sending) { is_sending_ = is_sending; }
  /// Precedes a forced recovery, which may undo any answer. Only check_final_list() applies then.
  void expect_data_loss() { expects_data_loss_ = true; }

  /// Stops sending, and compares the account's list with an enumeration of all partitions.
  void check_final_list();

 private:
  /// An arena that an answer has named.
  struct Arena {
    /// Also its idempotency key.
    std::string name;
    Instant known_time;
    bool is_deletion_requested = false;
    Instant deleted_time = kNever;
    bool was_started = false;
    bool is_stop_requested = false;
  };

  void create_arena();
  void delete_arena(uint64_t arena_id);
  void set_keeps_running(uint64_t arena_id, bool keeps_running);
  void list_arenas();
  /// Records the account's arenas in the list `body`, and returns their ids.
  std::set<uint64_t> record_list(const Bytes& body);
  Arena& record_arena(uint64_t arena_id, const std::string& name);
  /// Checks the arenas that certainly exist now.
  void check_limits();
  void report_violation(const std::string& checker, std::string_view description);

  Harness& harness_;
  AdminClient& admin_;
  std::string owner_;
  AdminClient client_;
  std::map<uint64_t, Arena> arenas_;
  bool is_sending_ = true;
  bool expects_data_loss_ = false;
};

}  // namespace tickarena::dst
