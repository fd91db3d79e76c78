#pragma once

#include <deque>
#include <optional>

#include "proto/arena.pb.h"
#include "roles/sequencer/administration/arena_archiver.hpp"
#include "roles/sequencer/administration/index_builder.hpp"
#include "roles/sequencer/administration/program_service.hpp"
#include "roles/sequencer/administration/roster_service.hpp"
#include "roles/sequencer/administration/save_age_tracker.hpp"
#include "roles/sequencer/leadership/leader_context.hpp"
#include "roles/sequencer/leadership/live_arena.hpp"

namespace tickarena {

/// The leader's service for creating, listing, inspecting and deleting arenas and experiments, and
/// for exporting history. Reads are linearizable.
class ArenaService {
 public:
  ArenaService(LeaderContext& context, const LiveArenas& live_arenas, ArenaArchiver& archiver,
               BulkProposer& bulk_proposer, const SaveAgeTracker& save_ages,
               const IndexBuilder& index_builder);

  /// Takes large fields out of `request`.
  void handle_request(pb::ArenaRequest& request, const ArenaResponder& responder);

  /// These answer the oldest proposed request, since entries are applied in order.
  void finish_creation(const Result<pb::ArenaDescription>& arena);
  void finish_deletion(ArenaId arena_id, bool has_existed);
  void finish_experiment_change(const Result<pb::Experiment>& experiment);
  void finish_access_change(const Result<pb::AccessChangeResult>& result);
  void finish_directory_change(const Result<pb::DirectoryChangeResult>& result);
  /// Answers all proposed requests, whose outcome is unknown, with `error`.
  void fail_proposals(const Error& error);

  [[nodiscard]] RosterService& get_roster_service() { return roster_service_; }

 private:
  struct Proposal {
    ArenaResponder responder;
    size_t size_bytes = 0;
  };

  /// Refuses, without a log entry, a request with a fenced ticket or for another leadership.
  [[nodiscard]] Result<void> check_directory_conditions(const pb::ArenaRequest& request) const;
  Result<void> propose_change(pb::ArenaRequest& request, const ArenaResponder& responder);
  Result<void> queue_record(const pb::ControlRecord& record, const Proposal& proposal);
  /// Adds `proposal` if the log took it, and otherwise returns the error for its gateway.
  Result<void> add_proposal(const Result<void>& proposed, const Proposal& proposal);
  /// Sets the times on which the removal of data depends, which no single clock may decide.
  void set_record_times(pb::ControlRecord& record) const;
  void finish_proposal(Result<pb::ArenaResponse> response);
  void serve_read(const pb::ArenaRequest& request, const ArenaResponder& responder);
  [[nodiscard]] Result<pb::ArenaResponse> read_directory(const pb::ArenaRequest& request) const;
  [[nodiscard]] Result<pb::ArenaResponse> report_arenas(
      const pb::DescribeArenasRequest& request) const;
  [[nodiscard]] pb::ArenaResponse list_arenas(const pb::ListArenasRequest& request) const;
  [[nodiscard]] pb::ArenaResponse inspect_arena(const pb::ArenaRecord& arena) const;
  [[nodiscard]] PartitionStatus get_partition_status() const;
  void describe_arena(const pb::ArenaRecord& arena, const PartitionStatus& status,
                      pb::ArenaDescription& description) const;
  void add_members(const std::vector<NodeId>& voter_ids, pb::ArenaDescription& description) const;
  /// These are in history_export.cpp.
  void export_history(const pb::ExportHistoryRequest& request, const ArenaResponder& responder);
  void read_stored_data(const pb::ReadStoredDataRequest& request, const ArenaResponder& responder);

  LeaderContext& context_;
  const LiveArenas& live_arenas_;
  ArenaArchiver& archiver_;
  BulkProposer& bulk_proposer_;
  const SaveAgeTracker& save_ages_;
  const IndexBuilder& index_builder_;
  RosterService roster_service_{context_, live_arenas_};
  ProgramService program_service_{context_};
  std::deque<Proposal> proposals_;
  size_t proposed_bytes_ = 0;
  /// Of the requests that wait in `bulk_proposer_`.
  size_t queued_bytes_ = 0;
  Lifetime lifetime_;
};

[[nodiscard]] tl::unexpected<Error> make_not_leader_error(PartitionId partition_id);

}  // namespace tickarena
