#pragma once

#include "dst/harness.hpp"

/// No node's `cluster.controllers` is updated, so every later restart has an outdated list.
namespace tickarena::dst {

/// Replaces hosts of the controller in turn, with a fault during each replacement.
void replace_controller_hosts(Harness& harness);
/// Requests replacements without waiting for them, so that they overlap and undo each other.
void request_controller_replacements(Harness& harness);
/// Replaces hosts of the controller, and then loses a majority of an arena's members.
void force_recovery_after_replacement(Harness& harness);

}  // namespace tickarena::dst
