#pragma once

#include <chrono>

#include "proto/controller.pb.h"

namespace tickarena {

/// Adds the deletions and reinstatements of token keys and sign-in keys that follow from the loads
/// in `map`. Gateways and routers vote on a token key, and only gateways on a sign-in key.
///
/// A key is deleted once a live node has removed it, by a reload or a restart, and most live voters
/// lack it. A tie deletes only a token key whose successor that node and the key's holders have.
/// A removal causes at most one deletion, and none if the node has only deleted token keys or has
/// restarted with a deleted key. A deletion from a backup is stored once most voters lack the key.
///
/// A key is reinstated once every voter has it and an operator has restored or confirmed it, or
/// once a reload has restored it and most (token key) or all (sign-in key) live voters have it.
///
/// Also adds the revocations of KeyDeletionTimes, and each pb::KeyHistory that has changed. If
/// `awaits_reports`, loads may be outdated, so no restart counts as a removal, no key is
/// reinstated, and nothing changes while the keys of any voter are unknown.
void add_key_changes(const pb::ClusterMap& map, bool awaits_reports,
                     std::chrono::sys_seconds wall_time, pb::ControllerUpdate& update);

}  // namespace tickarena
