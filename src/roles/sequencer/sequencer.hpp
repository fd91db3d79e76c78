#pragma once

#include <memory>

#include "base/environment.hpp"
#include "cluster/cluster_client.hpp"
#include "log/consensus/log_host.hpp"
#include "net/peer_network.hpp"
#include "roles/sequencer/leadership/sequencer_options.hpp"

namespace tickarena {

/// The sequencer role: the state machines of all arena partitions (ids from 1) that this node
/// hosts, and the leader's duties for those that it leads. See docs/sequencer.md.
///
/// It passes each of those partitions in the cluster map to `log_host`, and serves the channels
/// kSession, kArena, kReplica, kWatch and kBlob. Partition 0 is the controller's. Construct it
/// after its arguments and before the event loop runs.
class Sequencer {
 public:
  Sequencer(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
            LogHost& log_host, SequencerOptions options = {});
  ~Sequencer();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickarena
