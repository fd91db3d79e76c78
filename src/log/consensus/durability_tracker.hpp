#pragma once

#include <optional>
#include <vector>

#include "log/consensus/member_state.hpp"

namespace tickarena::raft {

/// Builds a member's WAL records, updates its restart marker with them, and holds each response
/// until the state in which it was made is durable.
class DurabilityTracker {
 public:
  explicit DurabilityTracker(MemberState& state)
      : state_(state), written_crash_vector_hash_(state.crash_vector.get_hash()) {}

  [[nodiscard]] Term get_durable_term() const { return durable_term_; }
  /// Returns true once the state in which the member started is durable.
  [[nodiscard]] bool has_finished_write() const { return has_finished_write_; }
  [[nodiscard]] bool needs_write(bool is_recovered) const;
  /// At most one write is in progress; finish_write() follows once `record` is durable.
  void begin_write(pb::WalRecord& record, bool is_recovered);
  void finish_write();

  /// Returns the response to `request`, for the caller to fill in.
  pb::RaftMessage& add_response(NodeId recipient_id, const pb::RaftMessage& request);
  /// Sends the new responses now, or with the write in progress. Requires !needs_write().
  void release_responses();

 private:
  struct Response {
    NodeId recipient_id;
    pb::RaftMessage message;
  };

  void send_responses(std::vector<Response>& responses);

  MemberState& state_;
  /// Empty until the first write, which makes the state that was read at start-up durable.
  std::optional<Term> written_term_;
  uint64_t written_crash_vector_hash_;
  /// True once a write has begun after recovery. Only its completion may create the marker.
  bool has_written_recovery_ = false;
  Term durable_term_;
  bool is_writing_ = false;
  bool has_finished_write_ = false;
  /// Waiting for the write in progress, and made since it began.
  std::vector<Response> writing_responses_;
  std::vector<Response> new_responses_;
};

}  // namespace tickarena::raft
