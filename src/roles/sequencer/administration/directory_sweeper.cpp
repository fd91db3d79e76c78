#include "roles/sequencer/administration/directory_sweeper.hpp"

namespace tickarena {
namespace {

/// Covers the two requests that follow a ticket's issue. No guarantee depends on it.
constexpr Duration kTicketLifetime = 3 * ArenaRequester::kTimeout;
/// With more tickets, the used ones are fenced early. A further copy of their requests then gets
/// kTimeout instead of its result.
constexpr size_t kRetainedTicketCountMax = 1024;

}  // namespace

void DirectorySweeper::fence_old_tickets() {
  if (is_fencing_) {
    return;
  }
  const Instant now = context_.node.environment.get_time();
  const DirectoryState::Tickets& tickets = context_.state.get_directory().get_tickets();
  std::erase_if(ticket_times_, [&](const auto& entry) { return !tickets.contains(entry.first); });
  pb::ArenaRequest request;
  for (const auto& [ticket_id, ticket] : tickets) {
    if (now - ticket_times_.try_emplace(ticket_id, now).first->second >= kTicketLifetime ||
        (ticket.result_id() != 0 && tickets.size() > kRetainedTicketCountMax)) {
      request.mutable_directory_change()->mutable_fenced_tickets()->add_ids(ticket_id);
    }
  }
  if (!request.has_directory_change()) {
    return;
  }
  is_fencing_ = true;
  requester_.send_request(
      context_.partition_id, std::move(request),
      [this, token = lifetime_.get_token()](const Result<pb::ArenaResponse>& /*response*/) {
        if (!token.expired()) {
          is_fencing_ = false;
        }
      });
}

void DirectorySweeper::resolve_next_page() {
  const Instant now = context_.node.environment.get_time();
  if (now < next_page_time_) {
    return;
  }
  next_page_time_ = now + kPageInterval;
  pb::OwnerEntryList page = context_.state.get_directory().get_index().get_next_page(swept_key_);
  if (!page.entries().empty()) {
    swept_key_ = OwnerIndex::get_key(page.entries(0));
    page.set_home_partition_id(context_.partition_id.value);
    directory_.resolve_entries(page, {}, [](const Result<pb::ArenaReport>& /*report*/) {});
  }
}

}  // namespace tickarena
