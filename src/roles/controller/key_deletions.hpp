#pragma once

#include "proto/controller.pb.h"

namespace tickarena {

/// Adds the deletions and reinstatements of token keys and sign-in keys that follow from the loads
/// in `map`. Gateways and routers vote on a token key, and only gateways on a sign-in key.
///
/// A key is deleted once a live node has removed it and most live voters lack it. A tie deletes
/// only a token key whose holders all share another key with that node, as in a rotation.
/// A key is reinstated once every voter has it, or once a node that removed it has it again and
/// the live voters without it are at most half (token key) or none (sign-in key).
///
/// If `awaits_reports`, nothing changes while the keys of any voter are unknown.
void add_key_changes(const pb::ClusterMap& map, bool awaits_reports, pb::ControllerUpdate& update);

}  // namespace tickarena
