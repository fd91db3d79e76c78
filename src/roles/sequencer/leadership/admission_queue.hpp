#pragma once

#include <algorithm>
#include <boost/intrusive/list.hpp>
#include <deque>

#include "cluster/capacity.hpp"

namespace tickarena {

/// One arena's position in an AdmissionQueue. Its destruction leaves the queue.
class AdmissionTicket : public boost::intrusive::list_base_hook<
                            boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  /// Returns true while the arena must not wake, or must hibernate.
  [[nodiscard]] bool is_waiting() const { return waiting_since_ != kNever; }
  [[nodiscard]] Instant get_waiting_since() const { return waiting_since_; }
  /// A replica steps on one thread, which bounds its cost.
  void set_tick_cost(Duration tick_cost) { tick_cost_ = std::min(tick_cost, kTickPeriod); }
  /// Call it when the arena stops.
  void release() {
    unlink();
    admitted_hook_.unlink();
    waiting_since_ = kNever;
    admitted_at_ = kNever;
  }

 private:
  friend class AdmissionQueue;

  using Hook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  Hook admitted_hook_;
  Instant waiting_since_ = kNever;
  Instant admitted_at_ = kNever;
  Duration tick_cost_{};
  uint32_t memory_kib_ = 0;
};

/// Admits one sequencer's arenas in order of arrival, and takes back the newest admissions while a
/// budget is exceeded and ticks queue. Delay alone holds no arena. A light arena passes hot ones
/// that wait only for a thread. Holds one ticket per live arena at most. Performs no I/O.
class AdmissionQueue {
 public:
  /// Admissions that the simulators' loads may not include.
  struct UnreportedLoad {
    Instant expires_at;
    double core_count = 0;
    double hot_core_count = 0;
    double memory_mib = 0;
    double replica_count = 0;
  };

  /// `share` is the part of the headroom that this sequencer may use before the loads show it.
  /// `draw` is a random fraction.
  void set_capacity(const Capacity& capacity, double share, double draw, Instant now);
  /// Admits `ticket` or queues it. Does nothing if it is admitted or queued already.
  void request_admission(AdmissionTicket& ticket, Duration expected_tick_cost,
                         uint32_t expected_memory_kib, Instant now);
  /// Returns false if the simulators lack the memory for an optional checkpoint of a world of
  /// `memory_kib`, beside the recent ones.
  [[nodiscard]] bool try_reserve_checkpoint(uint32_t memory_kib, Instant now);
  /// Returns the load of the admitted tickets that the loads at `measured_at` may not include.
  [[nodiscard]] UnreportedLoad compute_load_since(Instant measured_at) const;

 private:
  using Tickets =
      boost::intrusive::list<AdmissionTicket, boost::intrusive::constant_time_size<false>>;
  using AdmittedTickets =
      boost::intrusive::list<AdmissionTicket,
                             boost::intrusive::member_hook<AdmissionTicket, AdmissionTicket::Hook,
                                                           &AdmissionTicket::admitted_hook_>,
                             boost::intrusive::constant_time_size<false>>;

  static void add_ticket_load(UnreportedLoad& load, const AdmissionTicket& ticket);
  /// Admits the waiting `ticket` if it fits and no earlier one lacks a resource that it needs.
  void try_admit(AdmissionTicket& ticket, double draw, Instant now);
  void shed_arenas(Instant now);
  /// Holds the newest hot arenas, up to this sequencer's share of their excess.
  void shed_hot_arenas(Instant now);
  void hold_arena(AdmissionTicket& ticket, Instant now);

  Capacity capacity_;
  double share_ = 1;
  Tickets waiting_tickets_;
  /// A ticket waits for a resource that all arenas need, or that hot ones need.
  bool is_blocked_ = false;
  bool is_hot_blocked_ = false;
  /// Oldest first.
  AdmittedTickets admitted_tickets_;
  /// Recently admitted beside established arenas; oldest first.
  Tickets revocable_tickets_;
  /// One element per recent set_capacity().
  std::deque<UnreportedLoad> unreported_loads_{1};
  /// The budget of optional checkpoints is complete again at this time.
  Instant checkpoints_released_at_ = Instant::min();
  Instant shed_at_ = Instant::min();
  Instant logged_at_ = Instant::min();
};

}  // namespace tickarena
