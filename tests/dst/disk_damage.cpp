#include "dst/disk_damage.hpp"

#include <spdlog/spdlog.h>

#include "base/assert.hpp"
#include "dst/random_choice.hpp"
#include "log/consensus/log_store.hpp"
#include "log/storage/wal_block.hpp"

namespace tickarena::dst {
namespace {

std::optional<Bytes> read_file(const SimulatedNode& node, const std::string& path) {
  const auto file = node.machine->get_disk().open_file(path, OpenMode::kExisting);
  return file ? std::optional((*file)->read(0, Bytes::npos).value()) : std::nullopt;
}

DiskImage make_foreign_image(const SimulatedNode& node, Random& random) {
  pb::WalBatch batch;
  const ClusterHistoryId history_id{2 * (1 + random.draw_below(1000))};
  raft::encode(raft::StoreIdentity{node.config.node_id, history_id, {9}},
               *batch.mutable_identity());
  const auto partitions = raft::read_stored_partitions(node.machine->get_disk());
  for (const auto& [partition_id, partition] : partitions.value()) {
    if (!partition.log) {
      continue;
    }
    const uint64_t term = partition.log->term.value + random.draw_below(2) +
                          (random.draw_below(2) << raft::kGenerationShift);
    pb::WalRecord& record = *batch.add_records();
    record.set_partition_id(partition_id.value);
    record.set_log_id(partition.file.log_id.value);
    record.set_term(term);
    const LogIndex last_index = partition.log->log.get_last_index().next();
    raft::encode(raft::Position{{term}, last_index}, *record.mutable_committed());
    for (uint64_t index = 0; index < last_index.value; ++index) {
      pb::LogEntry& entry = *record.add_entries();
      entry.set_term(term);
      raft::encode(partition.log->log.get_configuration(), *entry.mutable_configuration());
    }
  }
  return {{"log/wal-00000001", encode_wal_blocks(1, batch.SerializeAsString())}};
}

}  // namespace

std::vector<std::string> list_files(const SimulatedNode& node, std::string_view directory,
                                    std::string_view name_part) {
  std::vector<std::string> paths;
  for (const auto& [path, content] : node.machine->get_disk().copy_image()) {
    if (path.starts_with(directory) && path.find(name_part) != std::string::npos) {
      paths.push_back(path);
    }
  }
  return paths;
}

bool DiskDamage::begin_fault(SimulatedNode& node) {
  if (!damages_.contains(node.config.node_id) && damages_.size() >= cluster_.get_minority_size()) {
    return false;
  }
  Damage& damage = damages_[node.config.node_id];
  damage.node = &node;
  ++damage.active_fault_count;
  return true;
}

void DiskDamage::end_fault(const SimulatedNode& node) {
  --damages_.at(node.config.node_id).active_fault_count;
}

void DiskDamage::apply_fault(const SimulatedNode& node, DiskFault fault) {
  if (fault == DiskFault::kFormerHost) {
    Host former_host = std::move(former_hosts_[node.config.node_id]);
    move_to_new_host(node);
    spdlog::info("FAULT that host is its former one");
    node.machine->get_disk().restore_image(former_host.image);
    node.machine->get_runtime_memory() = std::move(former_host.runtime_memory);
    return;
  }
  if (fault == DiskFault::kWipe || fault == DiskFault::kOldImage) {
    const bool is_wipe = fault == DiskFault::kWipe;
    spdlog::info("FAULT {} disk for {}", is_wipe ? "an empty" : "an old", node.machine->get_host());
    node.machine->get_disk().restore_image(is_wipe ? DiskImage{}
                                                   : old_images_[node.config.node_id]);
    return;
  }
  if (fault == DiskFault::kForeignImage) {
    spdlog::info("FAULT a foreign disk for {}", node.machine->get_host());
    node.machine->get_disk().restore_image(make_foreign_image(node, random_));
    return;
  }
  if (fault == DiskFault::kCorruptPartitionFiles) {
    for (const std::string& path : list_files(node, "log/partition-")) {
      damage_file(node, path, /*removes_file=*/false);
    }
    return;
  }
  const bool is_log = fault == DiskFault::kCorruptLogFile || fault == DiskFault::kMissingLogFile;
  std::vector<std::string> paths =
      is_log ? list_files(node, "log/")
             : list_files(node, "blobs/",
                          draw_choice(random_, {"", "", "", ".history.", ".scene", ".start.",
                                                ".checkpoint.", ".record."}));
  if (!paths.empty() && (is_log || random_.draw_below(3) == 0)) {
    paths = {draw_element(random_, paths)};
  }
  for (const std::string& path : paths) {
    damage_file(node, path,
                fault == DiskFault::kMissingLogFile || fault == DiskFault::kMissingBlobs);
  }
}

void DiskDamage::damage_file(const SimulatedNode& node, const std::string& path,
                             bool removes_file) {
  spdlog::info("FAULT {} {} on {}", removes_file ? "remove" : "flip a bit in", path,
               node.machine->get_host());
  MemoryFileSystem& disk = node.machine->get_disk();
  if (removes_file) {
    if (disk.remove_file(path)) {
      TICKARENA_ASSERT(disk.sync_directory(path.substr(0, path.rfind('/'))).has_value());
    }
    return;
  }
  const auto damage = damages_.find(node.config.node_id);
  const bool is_watched = damage != damages_.end() && path.starts_with("blobs/");
  // A second flip could undo the first.
  if (is_watched && damage->second.corrupt_blobs.contains(path) &&
      read_file(node, path) == damage->second.corrupt_blobs.at(path)) {
    return;
  }
  // Matches every path that starts with `path`.
  const std::optional<std::string> flipped_path = disk.flip_random_bit(random_, path);
  if (flipped_path && is_watched) {
    damage->second.corrupt_blobs[*flipped_path] = read_file(node, *flipped_path).value();
  }
}

void DiskDamage::save_image(const SimulatedNode& node) {
  old_images_[node.config.node_id] = node.machine->get_disk().copy_image();
}

void DiskDamage::move_to_new_host(const SimulatedNode& node) {
  spdlog::info("FAULT move {} to another host", node.machine->get_host());
  former_hosts_[node.config.node_id] = {node.machine->get_disk().copy_image(),
                                        std::exchange(node.machine->get_runtime_memory(), {})};
}

void DiskDamage::release_repaired_disks() {
  std::erase_if(damages_, [&](const auto& entry) {
    const Damage& damage = entry.second;
    if (damage.active_fault_count > 0 || damage.node->find_readiness_problem()) {
      return false;
    }
    const std::string& host = damage.node->machine->get_host();
    for (const auto& [path, content] : damage.corrupt_blobs) {
      const PartitionId partition_id{
          static_cast<uint32_t>(std::stoul(path.substr(path.find('/') + 1)))};
      if (read_file(*damage.node, path) == content &&
          damage.node->find_member_status(partition_id)) {
        // A checkpoint delays readiness only until the first failed fetch.
        if (path.find(".checkpoint.") != std::string::npos) {
          corrupt_checkpoints_.push_back({damage.node, path, content});
        } else {
          unrepaired_blobs_[path] = host;
        }
      }
    }
    spdlog::info("FAULT the disk of {} is repaired", host);
    return true;
  });
}

std::optional<Violation> DiskDamage::check_repairs() const {
  for (const auto& [path, host] : unrepaired_blobs_) {
    const size_t copy_count = std::ranges::count_if(
        cluster_.get_nodes(),
        [&](const SimulatedNode& node) { return read_file(node, path).has_value(); });
    if (copy_count >= cluster_.get_shape().replication_factor) {
      return Violation{"repaired", fmt::format("{} was ready while {} was corrupt", host, path)};
    }
  }
  for (const CorruptCheckpoint& checkpoint : corrupt_checkpoints_) {
    const size_t other_copy_count =
        std::ranges::count_if(cluster_.get_nodes(), [&](const SimulatedNode& node) {
          return read_file(node, checkpoint.path).value_or(checkpoint.content) !=
                 checkpoint.content;
        });
    if (read_file(*checkpoint.node, checkpoint.path) == checkpoint.content &&
        other_copy_count + 1 >= cluster_.get_shape().replication_factor) {
      return Violation{"repaired",
                       fmt::format("{} never repaired {}", checkpoint.node->machine->get_host(),
                                   checkpoint.path)};
    }
  }
  return std::nullopt;
}

}  // namespace tickarena::dst
