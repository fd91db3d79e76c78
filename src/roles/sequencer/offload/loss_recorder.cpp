#include "roles/sequencer/offload/loss_recorder.hpp"

#include <algorithm>

#include "roles/sequencer/state/lost_blobs.hpp"

namespace tickarena {
namespace {

constexpr Duration kInheritedBlobRetryDelay = 5s;
/// The first partition format with PackChange.lost_blobs.
constexpr uint32_t kLostBlobsFormatVersion = 4;

}  // namespace

LossRecorder::LossRecorder(LeaderContext& context, PackProposer& proposer)
    : context_(context), proposer_(proposer) {
  for (const std::string& name : registry_.get_lost_blobs().names()) {
    inherited_blobs_[name] = {};
  }
}

void LossRecorder::update_losses() {
  read_inherited_blobs();
  if (is_proposing_ || !inherited_blobs_.empty() ||
      context_.node.cluster.get_formats().partition_format < kLostBlobsFormatVersion) {
    return;
  }
  const std::vector<std::string> names =
      context_.blobs.list_lost_stored_names(kReportedLostBlobCountMax);
  if (!std::ranges::equal(names, registry_.get_lost_blobs().names())) {
    pb::PackChange change;
    change.mutable_lost_blobs()->mutable_names()->Assign(names.begin(), names.end());
    is_proposing_ = true;
    proposer_.propose_change({}, std::move(change), [this] { is_proposing_ = false; });
  }
}

void LossRecorder::read_inherited_blobs() {
  std::vector<std::string> due_names;
  for (auto& [name, read_time] : inherited_blobs_) {
    if (context_.node.environment.get_time() >= read_time) {
      read_time = kNever;
      due_names.push_back(name);
    }
  }
  for (const std::string& name : due_names) {
    context_.blobs.read_frame(name, [this, token = lifetime_.get_token(),
                                     name](const Result<Bytes>& frame) {
      if (token.expired()) {
        return;
      }
      if (!frame && frame.error().code == ErrorCode::kUnavailable &&
          is_object_store_error(frame.error().message)) {
        inherited_blobs_[name] = context_.node.environment.get_time() + kInheritedBlobRetryDelay;
      } else {
        inherited_blobs_.erase(name);
      }
    });
  }
}

}  // namespace tickarena
