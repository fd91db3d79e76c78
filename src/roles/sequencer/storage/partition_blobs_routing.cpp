// The members of PartitionBlobs that direct a read to the members' disks or to the object store.
#include <spdlog/spdlog.h>

#include "base/coverage.hpp"
#include "roles/sequencer/storage/partition_blobs.hpp"

namespace tickarena {
namespace {

constexpr Duration kLostBlobProbeInterval = 1s;

}  // namespace

BlobLocation PartitionBlobs::locate_blob(const std::string& name,
                                         const pb::ArenaRecord* archived_record) const {
  return locator_ ? locator_(name, archived_record) : BlobLocation();
}

void PartitionBlobs::read_durable_frame(const std::string& name, FrameCallback on_read) {
  const BlobLocation location = locate_blob(name);
  // `stored_blob` has a value if the object store produced `frame`.
  auto finish = [self = shared_from_this(), name, location, on_read = std::move(on_read)](
                    const std::optional<StoredBlob>& stored_blob, Result<Bytes> frame) {
    if (!frame && self->locate_blob(name) != location) {
      record_coverage("store.read_relocated");
      self->read_frame(name, on_read);
      return;
    }
    if (stored_blob) {
      self->record_store_result(name, *stored_blob, frame);
    }
    on_read(std::move(frame));
  };
  const auto read_from = [self = shared_from_this(), name,
                          finish](const std::optional<StoredBlob>& stored_blob) {
    if (stored_blob) {
      self->read_stored_frame(*stored_blob, std::bind_front(finish, stored_blob));
    } else {
      self->repairer_.read_blob(self->get_key(name), std::bind_front(finish, std::nullopt));
    }
  };
  if (location.archival_count == 0) {
    read_from(location.stored_blob);
    return;
  }
  read_record(get_blob_arena_id(name), location.archival_count,
              [=, self = shared_from_this()](const Result<pb::ArenaRecord>& record) {
                if (record) {
                  read_from(self->locate_blob(name, &*record).stored_blob);
                } else {
                  finish(std::nullopt, tl::unexpected(record.error()));
                }
              });
}

void PartitionBlobs::read_stored_frame(const StoredBlob& stored_blob, FrameCallback on_read) {
  pack_store_.read_blob(stored_blob, [self = shared_from_this(),
                                      on_read = std::move(on_read)](Result<Bytes> frame) {
    if (frame || frame.error().code != ErrorCode::kCorruptData || !self->confirm_state_) {
      on_read(std::move(frame));
      return;
    }
    // The state of a deposed leader can refer to an object that its successor has deleted.
    self->confirm_state_([on_read, error = frame.error()](const Result<void>& confirmed) {
      on_read(tl::unexpected(confirmed ? error : Error{ErrorCode::kUnavailable, error.message}));
    });
  });
}

void PartitionBlobs::record_store_result(const std::string& name, const StoredBlob& stored_blob,
                                         const Result<Bytes>& frame) {
  if (frame) {
    if (lost_stored_blobs_.erase(name) != 0) {
      spdlog::info("Partition {}: the lost blob {} is restored", partition_id_, name);
    }
  } else if (frame.error().code == ErrorCode::kCorruptData &&
             lost_stored_blobs_.emplace(name, stored_blob).second) {
    record_coverage("store.blob_lost");
    spdlog::error("Partition {}: the blob {} is lost: {}", partition_id_, name,
                  frame.error().message);
  }
}

void PartitionBlobs::probe_lost_blobs() {
  const Instant now = environment_.get_time();
  if (lost_stored_blobs_.empty() || now < next_probe_time_) {
    return;
  }
  next_probe_time_ = now + kLostBlobProbeInterval;
  auto position = lost_stored_blobs_.upper_bound(probed_name_);
  position = position != lost_stored_blobs_.end() ? position : lost_stored_blobs_.begin();
  probed_name_ = position->first;
  pack_store_.read_blob(position->second,
                        [self = shared_from_this(), blob = *position](const Result<Bytes>& frame) {
                          if (frame) {
                            self->record_store_result(blob.first, blob.second, frame);
                          }
                        });
}

const std::set<std::string>& PartitionBlobs::get_lost_names() const {
  const std::set<std::string>& local_names = repairer_.get_lost_names(partition_id_);
  if (lost_stored_blobs_.empty()) {
    return local_names;
  }
  all_lost_names_ = local_names;
  for (const auto& [name, blob] : lost_stored_blobs_) {
    if (!is_recomputable_blob(name)) {
      all_lost_names_.insert(name);
    }
  }
  return all_lost_names_;
}

}  // namespace tickarena
