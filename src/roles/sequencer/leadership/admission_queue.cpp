#include "roles/sequencer/leadership/admission_queue.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/limits.hpp"
#include "cluster/simulator_load.hpp"

namespace tickarena {
namespace {

/// Covers a wake's commit, the simulators' report interval and the next set_capacity().
constexpr Duration kLoadReportDelay = 400ms;
/// The calls of set_capacity() in that time.
constexpr double kUpdatesPerReportDelay = 3;
/// Exceeds the congestion after a failover.
constexpr Duration kSheddingCongestionDuration = 1200ms;
/// Each step holds a quarter of the revocable arenas, and then waits for its effect.
constexpr Duration kSheddingInterval = 500ms;
constexpr Duration kRevocableDuration = 60s;
/// For this long after shedding, the arenas grow by at most kPacedGrowth per kLoadReportDelay.
constexpr Duration kPacingDuration = 30s;
constexpr double kPacedGrowth = 0.02;
constexpr Duration kLogInterval = 5s;
/// Optional checkpoints use the memory above kMemoryUtilizationMax: this part of a simulator's
/// limit per kCheckpointLifetime, which covers a world's copy and the retention of its bytes.
constexpr double kCheckpointMemoryFraction = 0.1;
constexpr Duration kCheckpointLifetime = 4s;

double get_arena_core_count(Duration tick_cost) {
  return limits::kReplicaCount * get_replica_core_count(tick_cost);
}

/// `draw` is a random fraction, or 0 for an arena that has not waited.
bool fits_budget(const Budget& budget, double share, double unreported_amount, double amount,
                 double draw) {
  const double own_headroom = share * budget.get_headroom();
  if (unreported_amount > 0) {
    return unreported_amount + amount <= own_headroom;
  }
  // An arena that needs more than half of the limit must not wait for an empty cluster.
  amount = std::min(amount, budget.limit / 2);
  // All sequencers see room for their first waiting arena at once, and only one may take it.
  return amount <= own_headroom || (amount <= budget.get_headroom() &&
                                    draw * kUpdatesPerReportDelay * amount <= own_headroom);
}

}  // namespace

void AdmissionQueue::set_capacity(const Capacity& capacity, double share, double draw,
                                  Instant now) {
  capacity_ = capacity;
  share_ = share;
  std::erase_if(unreported_loads_, [&](const UnreportedLoad& load) {
    return load.core_count == 0 || now >= load.expires_at;
  });
  unreported_loads_.emplace_back();
  shed_arenas(now);
  is_blocked_ = is_hot_blocked_ = false;
  for (auto next = waiting_tickets_.begin(); next != waiting_tickets_.end() && !is_blocked_;) {
    try_admit(*next++, draw, now);
  }
  if (!waiting_tickets_.empty() && now >= logged_at_ + kLogInterval) {
    logged_at_ = now;
    spdlog::info(
        "{} arenas wait for capacity: cores={:.1f}/{:.1f} hot_cores={:.1f}/{:.1f} "
        "memory_mib={:.0f}/{:.0f} congestion_ms={} is_closed={}",
        waiting_tickets_.size(), capacity.cores.reserved, capacity.cores.limit,
        capacity.hot_cores.reserved, capacity.hot_cores.limit, capacity.memory_mib.reserved,
        capacity.memory_mib.limit, capacity.congestion_duration / 1ms, capacity.is_closed);
  }
}

void AdmissionQueue::request_admission(AdmissionTicket& ticket, Duration expected_tick_cost,
                                       uint32_t expected_memory_kib, Instant now) {
  if (ticket.is_waiting() || ticket.admitted_at_ != kNever) {
    return;
  }
  ticket.set_tick_cost(expected_tick_cost);
  ticket.memory_kib_ = expected_memory_kib;
  ticket.waiting_since_ = now;
  waiting_tickets_.push_back(ticket);
  try_admit(ticket, /*draw=*/0, now);
}

bool AdmissionQueue::try_reserve_checkpoint(uint32_t memory_kib, Instant now) {
  const double budget_fraction = (memory_kib / 1024.0) / (share_ * kCheckpointMemoryFraction *
                                                          capacity_.simulator_memory_mib_min);
  const Instant released_at =
      std::max(checkpoints_released_at_, now) +
      std::chrono::duration_cast<Duration>(std::min(budget_fraction, 2.0) * kCheckpointLifetime);
  if (released_at > now + kCheckpointLifetime) {
    return false;
  }
  checkpoints_released_at_ = released_at;
  return true;
}

AdmissionQueue::UnreportedLoad AdmissionQueue::compute_load_since(Instant measured_at) const {
  UnreportedLoad load;
  for (auto ticket = admitted_tickets_.rbegin();
       ticket != admitted_tickets_.rend() && ticket->admitted_at_ + kLoadReportDelay > measured_at;
       ++ticket) {
    add_ticket_load(load, *ticket);
  }
  return load;
}

void AdmissionQueue::add_ticket_load(UnreportedLoad& load, const AdmissionTicket& ticket) {
  const double core_count = get_arena_core_count(ticket.tick_cost_);
  load.core_count += core_count;
  load.hot_core_count += ticket.tick_cost_ >= kHotTickCost ? core_count : 0;
  load.memory_mib += limits::kReplicaCount * (ticket.memory_kib_ / 1024.0);
  load.replica_count += limits::kReplicaCount;
}

void AdmissionQueue::try_admit(AdmissionTicket& ticket, double draw, Instant now) {
  UnreportedLoad unreported;
  for (const UnreportedLoad& load : unreported_loads_) {
    unreported.core_count += load.core_count;
    unreported.hot_core_count += load.hot_core_count;
    unreported.memory_mib += load.memory_mib;
    unreported.replica_count += load.replica_count;
  }
  UnreportedLoad needed;
  add_ticket_load(needed, ticket);
  if (needed.hot_core_count > 0) {
    is_hot_blocked_ |= !fits_budget(capacity_.hot_cores, share_, unreported.hot_core_count,
                                    needed.hot_core_count, draw);
    if (is_hot_blocked_) {
      return;
    }
  }
  is_blocked_ |=
      capacity_.is_closed ||
      (now < shed_at_ + kPacingDuration &&
       unreported.replica_count >
           kPacedGrowth * share_ * static_cast<double>(capacity_.replica_count)) ||
      !fits_budget(capacity_.cores, share_, unreported.core_count, needed.core_count, draw) ||
      !fits_budget(capacity_.memory_mib, share_, unreported.memory_mib, needed.memory_mib, draw);
  if (is_blocked_) {
    return;
  }
  ticket.unlink();
  ticket.waiting_since_ = kNever;
  ticket.admitted_at_ = now;
  admitted_tickets_.push_back(ticket);
  if (capacity_.has_established_arenas) {
    revocable_tickets_.push_back(ticket);
  }
  UnreportedLoad& load = unreported_loads_.back();
  load.expires_at = now + kLoadReportDelay;
  add_ticket_load(load, ticket);
}

void AdmissionQueue::shed_arenas(Instant now) {
  while (!revocable_tickets_.empty() &&
         now >= revocable_tickets_.front().admitted_at_ + kRevocableDuration) {
    revocable_tickets_.pop_front();
  }
  if (capacity_.congestion_duration == Duration{} || now < shed_at_ + kSheddingInterval) {
    return;
  }
  if (kHotThreadUtilizationMax * capacity_.hot_cores.reserved > capacity_.hot_cores.limit) {
    shed_hot_arenas(now);
  } else if (capacity_.cores.get_headroom() < 0 &&
             capacity_.congestion_duration >= kSheddingCongestionDuration) {
    for (size_t count = (revocable_tickets_.size() + 3) / 4; count > 0; --count) {
      hold_arena(revocable_tickets_.back(), now);
    }
  }
  if (shed_at_ == now) {
    spdlog::warn("ticks have been queueing for {} ms, so {} arenas wait for capacity",
                 capacity_.congestion_duration / 1ms, waiting_tickets_.size());
  }
}

void AdmissionQueue::shed_hot_arenas(Instant now) {
  double reserved = capacity_.hot_cores.reserved;
  const double target = reserved + share_ * capacity_.hot_cores.get_headroom();
  for (auto next = revocable_tickets_.end();
       next != revocable_tickets_.begin() && reserved > target;) {
    AdmissionTicket& ticket = *std::prev(next);
    const double core_count = get_arena_core_count(ticket.tick_cost_);
    // Below half of the limit, the arena would be admitted again at once.
    if (ticket.tick_cost_ >= kHotTickCost &&
        reserved - core_count > capacity_.hot_cores.limit / 2) {
      reserved -= core_count;
      hold_arena(ticket, now);
    } else {
      --next;
    }
  }
}

void AdmissionQueue::hold_arena(AdmissionTicket& ticket, Instant now) {
  shed_at_ = ticket.waiting_since_ = now;
  ticket.unlink();
  ticket.admitted_hook_.unlink();
  waiting_tickets_.push_front(ticket);
}

}  // namespace tickarena
