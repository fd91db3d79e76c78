#pragma once

#include <map>
#include <string>

#include "roles/sequencer/offload/pack_proposer.hpp"

namespace tickarena {

/// Logs the names of the blobs that the object store has lost, and reads those that earlier leaders
/// logged. Only a read finds a loss, so a new leader would otherwise not report it.
class LossRecorder {
 public:
  LossRecorder(LeaderContext& context, PackProposer& proposer);

  /// Call it periodically.
  void update_losses();

 private:
  void read_inherited_blobs();

  LeaderContext& context_;
  PackProposer& proposer_;
  const PackRegistry& registry_ = context_.state.get_table().get_pack_registry();
  /// The logged blobs on which the store has not answered this leader, with their next read's time.
  std::map<std::string, Instant> inherited_blobs_;
  bool is_proposing_ = false;
  Lifetime lifetime_;
};

}  // namespace tickarena
