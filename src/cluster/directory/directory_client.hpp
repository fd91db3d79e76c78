#pragma once

#include "base/result_callback.hpp"
#include "cluster/directory/arena_requester.hpp"

namespace tickarena {

/// The operations on the owner directory that take more than one partition (docs/sequencer.md).
/// Each calls its callback once, and fails as ArenaRequester::send_request() does.
class DirectoryClient {
 public:
  /// A home's rebuild fences the tickets of requests in progress, which then take new ones.
  static constexpr int kTicketAttemptCountMax = 8;

  DirectoryClient(ClusterClient& cluster, ArenaRequester& requester)
      : cluster_(cluster), requester_(requester) {}

  /// Gets a ticket for `arena_id`, or for a new arena of `partition_id` if that is 0.
  void issue_ticket(PartitionId partition_id, ArenaId arena_id, std::string_view owner,
                    ResultCallback<pb::Ticket> callback);
  /// Sends `request` to the partition of `ticket`, and fences the ticket after an error.
  void use_ticket(const pb::Ticket& ticket, pb::ArenaRequest request,
                  ArenaRequester::Callback callback);
  /// Does not wait. The leader fences the ticket later in any case.
  void fence_ticket(const pb::Ticket& ticket);

  /// Sends `request`, which changes `arena`, with a ticket and after any `reservation`.
  void submit_change(const pb::ArenaDescription& arena,
                     const std::optional<pb::OwnerReservation>& reservation,
                     const pb::ArenaRequest& request, const ArenaRequester::Callback& callback,
                     int attempt_count = 1);

  /// The arena or its ticket must exist. The result is false if the key is in use. Fails with
  /// kLimitExceeded only if the entries that reach the quota are of existing arenas.
  void reserve_entry(const pb::OwnerReservation& reservation, const ResultCallback<bool>& callback,
                     int attempt_count = 1);
  void query_entries(const pb::OwnerQuery& query, ResultCallback<pb::OwnerEntryList> callback);

  struct ResolveOptions {
    /// See pb::DescribeArenasRequest.
    bool awaits_tickets = false;
    /// If false, the result does not depend on the release.
    bool awaits_release = false;
  };
  /// Asks the partitions of `entries` for their arenas, and releases the entries that neither an
  /// arena nor an open ticket needs. The reported arenas are in ascending order of id.
  void resolve_entries(const pb::OwnerEntryList& entries, ResolveOptions options,
                       ResultCallback<pb::ArenaReport> callback);
  /// Resolves the result of `query`.
  void find_arenas(const pb::OwnerQuery& query, ResolveOptions options,
                   ResultCallback<pb::ArenaReport> callback);

 private:
  struct Resolution;

  void finish_resolution(const std::shared_ptr<Resolution>& resolution);

  ClusterClient& cluster_;
  ArenaRequester& requester_;
};

}  // namespace tickarena
