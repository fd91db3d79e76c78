#pragma once

#include "dst/harness.hpp"

/// Faults under which docs/guarantees.md promises progress, which each schedule demands before it
/// ends them. Each needs a recovered cluster without drained nodes or concurrent faults.
namespace tickarena::dst {

/// Cuts links between any two roles, except among a majority of each partition, two simulators, one
/// gateway and enough routers.
void cut_links_between_roles(Harness& harness);

/// Restarts the processes of sequencers on their intact disks while a minority is down.
void restart_processes_without_minority(Harness& harness);

/// Cuts the power of all hosts. A minority of the sequencers stays unreachable until the operator
/// has declared it lost and the others serve. It counts toward the disk budget, so nothing may be
/// lost.
void declare_minority_lost(Harness& harness);

/// Kills each simulator that runs an arena's unverified ticks, until an arena is suspended. Every
/// arena must then become live again.
void crash_simulators_until_suspension(Harness& harness);

/// Cuts every client off for about its send timeout or longer. The commands of its closed sockets
/// then arrive before its next epoch opens.
void isolate_clients_beyond_expiry(Harness& harness);

/// One router stays down, and teachers start rounds long after all students have left.
void stop_students_and_router(Harness& harness);

}  // namespace tickarena::dst
