#include "log/backfill/blob_repairer.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coverage.hpp"
#include "log/storage/blob_quarantine.hpp"

namespace tickarena {
namespace {

/// An attempt lasts until its write ends, so this bounds the memory of a backfill.
constexpr size_t kRunningAttemptCountMax = 16;
constexpr Duration kRetryDelay = 250ms;
constexpr Duration kLostBlobRetryDelay = 5s;

bool proves_loss(const FetchResult& result, const BlobSources& sources) {
  const auto is_reported_lost = [](const auto& answer) {
    return answer.second == pb::BLOB_ABSENCE_LOST;
  };
  const auto is_missing_on = [&](NodeId node_id) {
    const auto answer = result.absences.find(node_id);
    return answer != result.absences.end() && answer->second == pb::BLOB_ABSENCE_MISSING;
  };
  return std::ranges::any_of(result.absences, is_reported_lost) ||
         (sources.voter_ids && std::ranges::all_of(*sources.voter_ids, is_missing_on));
}

}  // namespace

tl::unexpected<Error> make_lost_blob_error(std::string_view name) {
  return make_error(ErrorCode::kCorruptData, "no member has an intact copy of the blob {}", name);
}

BlobRepairer::BlobRepairer(Environment& environment, PeerNetwork& network, BlobStore& store,
                           RecomputablePredicate is_recomputable)
    : environment_(environment),
      store_(store),
      is_recomputable_(is_recomputable),
      exchange_(environment, network, std::bind_front(&BlobRepairer::answer_query, this)),
      scrubber_(environment, std::bind_front(&BlobRepairer::record_read_error, this)),
      verifier_(environment, std::bind_front(&BlobRepairer::record_read_error, this)) {
  environment_.add_poller(*this);
}

void BlobRepairer::add_partition(PartitionId partition_id, RepairObserver& observer) {
  partitions_[partition_id].observer = &observer;
}

void BlobRepairer::remove_partition(PartitionId partition_id) {
  update_repairs(partition_id, [](Repair& repair) { repair = {}; });
  partitions_[partition_id] = {};
}

void BlobRepairer::set_sources(PartitionId partition_id, BlobSources sources) {
  partitions_[partition_id].sources = std::move(sources);
}

void BlobRepairer::set_inherited_generation(PartitionId partition_id,
                                            std::optional<uint64_t> generation) {
  PartitionRepairs& partition = partitions_[partition_id];
  // A generation that wrote no blob, as before a retried forced recovery, quarantines only copies.
  if (generation && partition.inherited_generation && partition.new_names.empty()) {
    return;
  }
  partition.inherited_generation = generation;
  partition.new_names.clear();
  update_repairs(partition_id, [](Repair& /*repair*/) {});
}

void BlobRepairer::require_blob(const BlobKey& key) {
  update_repair(key, [](Repair& repair) {
    repair.is_required = true;
    repair.is_superseded = false;
  });
}

void BlobRepairer::cancel_repair(const BlobKey& key) {
  if (PartitionRepairs& partition = partitions_[key.partition_id]; partition.inherited_generation) {
    partition.new_names.insert(key.name);
  }
  update_repair(key, [](Repair& repair) {
    repair = {.is_damaged = repair.is_damaged, .is_superseded = true};
  });
}

void BlobRepairer::cancel_repairs(const BlobKey& prefix) {
  for (auto entry = repairs_.lower_bound(prefix);
       entry != repairs_.end() && entry->first.partition_id == prefix.partition_id &&
       entry->first.name.starts_with(prefix.name);) {
    cancel_repair(BlobKey((entry++)->first));
  }
}

void BlobRepairer::clear_requirements(PartitionId partition_id) {
  update_repairs(partition_id, [](Repair& repair) {
    repair.is_required = false;
    repair.is_superseded = false;
  });
}

void BlobRepairer::update_repairs(PartitionId partition_id,
                                  const std::function<void(Repair&)>& change) {
  for (auto entry = repairs_.lower_bound({partition_id});
       entry != repairs_.end() && entry->first.partition_id == partition_id;) {
    const BlobKey key = (entry++)->first;
    update_repair(key, change);
  }
}

void BlobRepairer::update_repair(const BlobKey& key, const std::function<void(Repair&)>& change) {
  PartitionRepairs& partition = partitions_[key.partition_id];
  Repair& repair = repairs_[key];
  count_repair(key, repair, -1);
  partition.lost_names.erase(key.name);
  change(repair);
  if ((!repair.is_required && !repair.is_damaged) || partition.observer == nullptr) {
    repairs_.erase(key);
    if (const auto attempt = attempt_times_.find(key);
        attempt != attempt_times_.end() && due_attempts_.erase({attempt->second, key}) != 0) {
      attempt_times_.erase(attempt);
    }
    return;
  }
  count_repair(key, repair, 1);
  if (const Instant now = environment_.get_time(); attempt_times_.emplace(key, now).second) {
    due_attempts_.emplace(now, key);
  }
  if (is_recomputable_(key.name)) {
    return;
  }
  if (repair.is_lost) {
    partition.lost_names.insert(key.name);
  }
  if (!repair.inherited_generation && !partition.new_names.contains(key.name)) {
    repair.inherited_generation = partition.inherited_generation;
  }
}

void BlobRepairer::count_repair(const BlobKey& key, const Repair& repair, int increment) {
  if (repair.is_lost) {
    return;
  }
  RepairCounts& counts = partitions_[key.partition_id].counts;
  const bool is_irreplaceable = !is_recomputable_(key.name);
  const bool is_required = is_irreplaceable && repair.is_required;
  if (is_required || (repair.is_damaged && (is_irreplaceable || !repair.has_failed_fetch))) {
    counts.missing_count += increment;
    counts.unwritable_count += repair.is_unwritable ? increment : 0;
  }
  counts.required_count += is_required ? increment : 0;
  counts.unavailable_count += is_required && repair.has_failed_fetch ? increment : 0;
}

void BlobRepairer::record_read_error(const BlobKey& key, const Error& error) {
  // A file of a newer release counts as intact, so that it is left untouched.
  if (const RepairObserver* observer = partitions_[key.partition_id].observer;
      observer == nullptr || !observer->is_blob_key(key) || error.code == ErrorCode::kNotFound ||
      error.code == ErrorCode::kUnsupportedVersion) {
    return;
  }
  update_repair(key, [&](Repair& repair) {
    if (!std::exchange(repair.is_damaged, true)) {
      record_coverage("blob.damage_detected");
      spdlog::error("repairing a blob from peers: {}", error.message);
    }
  });
}

void BlobRepairer::read_local_file(const BlobKey& key, std::function<void(Result<Bytes>)> on_read) {
  const auto file = std::make_shared<Result<Bytes>>();
  environment_.run_task(
      TaskQueue::kDisk, kNever,
      [this, key, file] { *file = read_blob_file(environment_.get_file_system(), key); },
      [this, key, file, on_read = std::move(on_read)] {
        if (!*file) {
          record_read_error(key, file->error());
          RepairObserver* observer = partitions_[key.partition_id].observer;
          if (file->error().code == ErrorCode::kNotFound && observer != nullptr &&
              !repairs_.contains(key) && !is_recomputable_(key.name)) {
            observer->on_audit_needed(key.shard);
          }
        }
        on_read(std::move(*file));
      });
}

void BlobRepairer::read_blob(const BlobKey& key, std::function<void(Result<Bytes>)> on_read) {
  auto decode = [key, on_read = std::move(on_read)](const Result<Bytes>& file) {
    on_read(file.and_then([&](const Bytes& bytes) { return decode_blob_file(key, bytes); })
                .map([](ByteView content) { return Bytes(content); }));
  };
  auto decode_fetched = [this, key, decode](FetchResult result) {
    if (!result.file.empty()) {
      decode(std::move(result.file));
    } else if (partitions_[key.partition_id].lost_names.contains(key.name)) {
      decode(make_lost_blob_error(key.name));
    } else {
      decode(make_error(ErrorCode::kUnavailable,
                        "no reachable member of partition {} has the blob {}", key.partition_id,
                        key.name));
    }
  };
  read_local_file(key, [this, key, decode, decode_fetched](const Result<Bytes>& file) {
    if (file || file.error().code == ErrorCode::kUnsupportedVersion) {
      decode(file);
    } else {
      fetch_file(key, std::nullopt, decode_fetched);
    }
  });
}

void BlobRepairer::fetch_file(const BlobKey& key, std::optional<uint64_t> inherited_generation,
                              BlobExchange::FetchCallback callback) {
  const BlobSources& sources = partitions_[key.partition_id].sources;
  exchange_.fetch_file(
      {key, sources.generation.value_or(0), inherited_generation}, sources.peer_ids,
      [&sources, generation = sources.generation,
       callback = std::move(callback)](FetchResult result) {
        callback(sources.generation == generation ? std::move(result) : FetchResult());
      });
}

void BlobRepairer::answer_query(const BlobQuery& query, const BlobExchange::Responder& respond) {
  const BlobSources& sources = partitions_[query.key.partition_id].sources;
  const bool shares_generation = sources.generation == query.generation;
  const auto send_file = [this, key = query.key, shares_generation, respond](Result<Bytes> file) {
    pb::BlobResponse response;
    if (file) {
      response.set_file(std::move(*file));
    } else if (shares_generation) {
      response = describe_absence(key);
    }
    respond(std::move(response));
  };
  const auto try_quarantine = [this, query, send_file](Result<Bytes> file) {
    if (file || !query.inherited_generation) {
      send_file(std::move(file));
      return;
    }
    store_.run_operation(
        [key = query.key, inherited = *query.inherited_generation](FileSystem& file_system) {
          return read_quarantined_file(file_system, key, inherited);
        },
        send_file);
  };
  if (shares_generation) {
    read_local_file(query.key, try_quarantine);
  } else {
    try_quarantine(
        make_error(ErrorCode::kConflict, "generation={} is not the local one", query.generation));
  }
}

pb::BlobResponse BlobRepairer::describe_absence(const BlobKey& key) const {
  pb::BlobResponse response;
  const auto repair = repairs_.find(key);
  if (repair == repairs_.end() || repair->second.is_superseded) {
    return response;
  }
  response.set_absence(repair->second.is_lost ? pb::BLOB_ABSENCE_LOST : pb::BLOB_ABSENCE_MISSING);
  if (const std::optional<uint64_t> generation = repair->second.inherited_generation) {
    response.set_inherited_generation(*generation);
  }
  return response;
}

bool BlobRepairer::needs_copy(const BlobKey& key) const {
  const auto repair = repairs_.find(key);
  return repair != repairs_.end() && !repair->second.is_superseded;
}

Instant BlobRepairer::poll() {
  while (running_attempt_count_ < kRunningAttemptCountMax && !due_attempts_.empty()) {
    if (const Instant time = due_attempts_.begin()->first; time > environment_.get_time()) {
      return time;
    }
    const BlobKey key = std::move(due_attempts_.extract(due_attempts_.begin()).value().second);
    attempt_times_[key] = kNever;
    ++running_attempt_count_;
    check_local_file(key);
  }
  return kNever;
}

void BlobRepairer::check_local_file(const BlobKey& key) {
  store_.check_file(key, [this, key](const Result<void>& result) {
    update_repair(key, [&](Repair& repair) {
      const bool is_absent = !result && result.error().code == ErrorCode::kNotFound;
      const bool is_intact =
          result ? !repair.has_failed_write : result.error().code == ErrorCode::kUnsupportedVersion;
      if (is_intact || (is_absent && !repair.is_required)) {
        if (repair.is_lost) {
          partitions_[key.partition_id].observer->on_audit_needed(key.shard);
        }
        repair = {};
      }
    });
    if (needs_copy(key)) {
      check_quarantine(key);
    } else {
      finish_attempt(key);
    }
  });
}

void BlobRepairer::check_quarantine(const BlobKey& key) {
  struct Inheritance {
    std::optional<uint64_t> generation;
    bool has_marker = false;
    /// The local quarantined copy, if any.
    Bytes file;
  };
  store_.run_operation(
      [key, repair = repairs_.at(key)](FileSystem& file_system) {
        Inheritance inheritance{repair.inherited_generation, repair.has_inheritance_marker};
        if (!inheritance.generation) {
          inheritance.generation = find_inherited_generation(file_system, key);
        }
        if (inheritance.generation) {
          inheritance.has_marker =
              inheritance.has_marker ||
              write_inheritance_marker(file_system, key, *inheritance.generation);
          inheritance.file =
              read_quarantined_file(file_system, key, *inheritance.generation).value_or("");
        }
        return inheritance;
      },
      [this, key](Inheritance inheritance) {
        update_repair(key, [&](Repair& repair) {
          repair.has_inheritance_marker = inheritance.has_marker;
          if (inheritance.generation) {
            repair.inherited_generation = inheritance.generation;
          }
        });
        if (!inheritance.file.empty()) {
          finish_fetch(key, {.file = std::move(inheritance.file)});
          return;
        }
        fetch_file(key, inheritance.generation,
                   std::bind_front(&BlobRepairer::finish_fetch, this, key));
      });
}

void BlobRepairer::finish_fetch(const BlobKey& key, FetchResult result) {
  if (!needs_copy(key)) {
    finish_attempt(key);
    return;
  }
  if (!result.file.empty()) {
    store_copy(key, std::move(result.file));
    return;
  }
  // Otherwise only the survivor of a forced recovery could read the quarantined copies.
  if (result.inherited_generation && !repairs_.at(key).inherited_generation) {
    update_repair(
        key, [&](Repair& repair) { repair.inherited_generation = result.inherited_generation; });
    check_quarantine(key);
    return;
  }
  update_repair(key, [&](Repair& repair) {
    repair.has_failed_fetch = true;
    repair.is_unwritable = false;
    // An attempt that began before a forced recovery has written no marker.
    const bool lacks_marker = repair.inherited_generation && !repair.has_inheritance_marker;
    if (!lacks_marker && proves_loss(result, partitions_[key.partition_id].sources) &&
        !std::exchange(repair.is_lost, true) && !is_recomputable_(key.name)) {
      record_coverage("blob.lost");
      spdlog::error("Partition {}: {}", key.partition_id,
                    make_lost_blob_error(key.name).value().message);
    }
  });
  finish_attempt(key);
}

void BlobRepairer::store_copy(const BlobKey& key, Bytes file) {
  record_coverage("blob.backfilled");
  const auto copy = std::make_shared<const Bytes>(file);
  const auto on_verified = [this, key, copy](const Result<void>& result) {
    if (!result) {
      update_repair(key,
                    [](Repair& repair) { repair.has_failed_write = repair.is_unwritable = true; });
      finish_attempt(key);
      return;
    }
    if (PartitionRepairs& partition = partitions_[key.partition_id];
        partition.lost_names.contains(key.name)) {
      spdlog::info("Partition {}: the lost blob {} is restored", key.partition_id, key.name);
      partition.observer->on_audit_needed(key.shard);
    }
    update_repair(key, [](Repair& repair) { repair = {}; });
    store_.run_operation(
        [key, copy](FileSystem& file_system) {
          link_quarantined_duplicates(file_system, key, *copy);
          return key;
        },
        std::bind_front(&BlobRepairer::finish_attempt, this));
  };
  store_.write_file(key, std::move(file), [this, key, on_verified](const Result<void>& result) {
    if (result) {
      store_.check_file(key, on_verified);
    } else {
      on_verified(result);
    }
  });
}

void BlobRepairer::finish_attempt(const BlobKey& key) {
  --running_attempt_count_;
  if (const auto repair = repairs_.find(key); repair == repairs_.end()) {
    attempt_times_.erase(key);
  } else {
    const Duration delay = repair->second.is_lost ? kLostBlobRetryDelay : kRetryDelay;
    due_attempts_.emplace(attempt_times_[key] = environment_.get_time() + delay, key);
  }
  if (RepairObserver* observer = partitions_[key.partition_id].observer) {
    observer->on_repair_attempted();
  }
}

}  // namespace tickarena
