// The members of PartitionBlobs that direct a read to the members' disks or to the object store.
#include <spdlog/spdlog.h>

#include <algorithm>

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
             lost_stored_blobs_.insert_or_assign(name, Loss{stored_blob, environment_.get_time()})
                 .second) {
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
  recheck_loss(*position, [this](bool is_back) {
    // Objects usually return together.
    if (is_back) {
      next_probe_time_ = {};
      probe_lost_blobs();
    }
  });
}

void PartitionBlobs::recheck_loss(const Losses::value_type& loss,
                                  std::function<void(bool)> on_read) {
  pack_store_.read_blob(
      loss.second.blob,
      [self = shared_from_this(), loss, on_read = std::move(on_read)](const Result<Bytes>& frame) {
        if (frame) {
          self->record_store_result(loss.first, loss.second.blob, frame);
        }
        on_read(frame.has_value());
      });
}

std::ranges::subrange<PartitionBlobs::Losses::const_iterator> PartitionBlobs::find_losses(
    ArenaId arena_id) const {
  // '/' is the character after '.'.
  return {lost_stored_blobs_.lower_bound(fmt::format("{}.", arena_id)),
          lost_stored_blobs_.lower_bound(fmt::format("{}/", arena_id))};
}

bool PartitionBlobs::has_outdated_loss(ArenaId arena_id) const {
  return !lost_stored_blobs_.empty() &&
         std::ranges::any_of(find_losses(arena_id), [this](const auto& loss) {
           return environment_.get_time() - loss.second.checked_at > kLostBlobProbeInterval;
         });
}

void PartitionBlobs::recheck_losses(ArenaId arena_id, Task on_finished) {
  const auto running_count = std::make_shared<size_t>(0);
  const auto finish_read = [this, arena_id, running_count,
                            on_finished = std::move(on_finished)](bool /*is_back*/) {
    if (--*running_count == 0) {
      for (const auto& [name, loss] : find_losses(arena_id)) {
        lost_stored_blobs_.at(name).checked_at = environment_.get_time();
      }
      on_finished();
    }
  };
  for (const auto& loss : find_losses(arena_id)) {
    ++*running_count;
    recheck_loss(loss, finish_read);
  }
}

std::vector<std::string> PartitionBlobs::list_lost_stored_names(size_t count_max) const {
  std::vector<std::string> names;
  for (auto loss = lost_stored_blobs_.begin();
       loss != lost_stored_blobs_.end() && names.size() < count_max; ++loss) {
    if (!is_recomputable_blob(loss->first)) {
      names.push_back(loss->first);
    }
  }
  return names;
}

const std::set<std::string>& PartitionBlobs::get_lost_names() const {
  const std::set<std::string>& local_names = repairer_.get_lost_names(partition_id_);
  if (lost_stored_blobs_.empty()) {
    return local_names;
  }
  all_lost_names_ = local_names;
  for (const auto& [name, loss] : lost_stored_blobs_) {
    if (!is_recomputable_blob(name)) {
      all_lost_names_.insert(name);
    }
  }
  return all_lost_names_;
}

}  // namespace tickarena
