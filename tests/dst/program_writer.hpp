#pragma once

#include <map>

#include "dst/admin_client.hpp"

namespace tickarena::dst {

/// Tabs of one participant that save and read one program concurrently, through all gateways.
/// Checks
/// ("programs") that a save replaces only the version that it named, that no version has two texts,
/// and that a read returns no version before an acknowledged one.
class ProgramWriter {
 public:
  ProgramWriter(Harness& harness, ArenaId arena_id, const std::string& subject);

  /// May send requests. Call it at each step.
  void advance();
  void stop_sending() { is_sending_ = false; }
  /// Precedes a forced recovery, which may undo any answer.
  void expect_data_loss() { expects_data_loss_ = true; }
  void check_final_version();

 private:
  void save_program();
  /// `body` answers a read that began when `known_version` was the newest acknowledged one.
  void check_read(const Bytes& body, uint32_t known_version);
  void record_version(uint32_t version, const std::string& source);
  [[nodiscard]] uint32_t get_known_version() const;
  void report_violation(const std::string& description);

  Harness& harness_;
  AdminClient client_;
  /// The arena's only program gets the id 1.
  std::string path_;
  std::map<uint32_t, std::string> sources_;
  uint64_t save_count_ = 0;
  bool is_sending_ = true;
  bool expects_data_loss_ = false;
};

}  // namespace tickarena::dst
