#include "app/node/access_state_file.hpp"

#include <spdlog/spdlog.h>

#include "cluster/message_file.hpp"
#include "log/storage/whole_file.hpp"

namespace tickarena {
namespace {

/// Holds a pb::ClusterMessage with the history id and a MapOffer.
constexpr const char* kAccessStatePath = "access_state";
/// A restore changes the state with every map.
constexpr Duration kWriteIntervalMin = 100ms;
/// A file that is further behind the node's map counts as unwritable.
constexpr Duration kWriteLagMax = 2s;

}  // namespace

AccessStateFile::AccessStateFile(Environment& environment, ClusterClient& cluster,
                                 const HistoryStore& history_store)
    : environment_(environment),
      history_store_(history_store),
      map_(cluster.get_map()),
      state_(cluster.get_map_sender().get_access_state()) {
  const Result<pb::ClusterMessage> message =
      read_file(environment.get_file_system(), kAccessStatePath)
          .and_then(decode_message_file<pb::ClusterMessage>);
  if (message && message->cluster_history_id() == history_store.get_history_id().value) {
    cluster.get_map_sender().load_access_state(message->map_offer(),
                                               history_store.get_history_id());
    stored_change_count_ = state_.get_change_count();
  } else if (!message && message.error().code != ErrorCode::kNotFound) {
    spdlog::warn("cannot read {}: {}; peers supply what it held", kAccessStatePath,
                 message.error().message);
  }
  cluster.add_observer(*this);
}

void AccessStateFile::write_if_outdated() {
  const Instant now = environment_.get_time();
  const MapObservation current_map{{map_.term(), map_.sequence()}, now};
  if (!is_outdated()) {
    stored_map_ = current_map;
    return;
  }
  if (is_writing_ || now < next_write_time_ || history_store_.get_history_id() == kNoHistory) {
    return;
  }
  is_writing_ = true;
  next_write_time_ = now + kWriteIntervalMin;
  pb::ClusterMessage message;
  message.set_cluster_history_id(history_store_.get_history_id().value);
  *message.mutable_map_offer() = state_.serialize();
  const auto result = std::make_shared<Result<void>>();
  environment_.run_task(
      TaskQueue::kDisk, now,
      [result, content = encode_message_file(message),
       &file_system = environment_.get_file_system()] {
        *result = replace_file(file_system, kAccessStatePath, content).and_then([&] {
          return file_system.sync_directory("");
        });
      },
      [this, result, current_map, change_count = state_.get_change_count()] {
        is_writing_ = false;
        if (*result) {
          stored_change_count_ = change_count;
          stored_map_ = current_map;
        } else if (!has_write_failed_) {
          spdlog::error("cannot write {}: {}", kAccessStatePath, result->error().message);
        }
        has_write_failed_ = !*result;
      });
}

void AccessStateFile::add_load(pb::NodeReport& report) {
  write_if_outdated();
  if (!is_outdated()) {
    return;
  }
  pb::NodeLoad& load = *report.mutable_load();
  // After a rollback, the node's map can precede the stored one.
  if (has_write_failed_ || environment_.get_time() > stored_map_.time + kWriteLagMax ||
      stored_map_.position > std::pair(map_.term(), map_.sequence())) {
    load.set_has_unstored_access_state(true);
  } else {
    load.set_map_term(stored_map_.position.first);
    load.set_map_sequence(stored_map_.position.second);
  }
}

}  // namespace tickarena
