#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "log/backfill/blob_exchange.hpp"
#include "log/storage/blob_scrubber.hpp"
#include "log/storage/blob_store.hpp"
#include "log/storage/blob_verifier.hpp"

namespace tickarena {

/// The owner of a partition's blobs. Never called from inside a call to BlobRepairer.
class RepairObserver {
 public:
  virtual ~RepairObserver() = default;

  /// False for the file of another program, such as .DS_Store, which needs no repair.
  [[nodiscard]] virtual bool is_blob_key(const BlobKey& /*key*/) const { return true; }
  /// An attempt to repair a blob has ended.
  virtual void on_repair_attempted() = 0;
  /// A blob that is not required was read in vain, or a lost one has returned. The state may refer
  /// to blobs of `shard` that it has not required.
  virtual void on_audit_needed(uint64_t shard) = 0;
};

struct BlobSources {
  /// The log generation of the local blobs. None is served without a value.
  std::optional<uint64_t> generation;
  /// The other members.
  std::vector<NodeId> peer_ids;
  /// The other voters: a blob is lost once it is missing on all of them. Without a value, only a
  /// peer's report makes a blob lost.
  std::optional<std::vector<NodeId>> voter_ids;
};

/// No count includes lost blobs.
struct RepairCounts {
  /// Absent irreplaceable blobs, and damaged files.
  size_t missing_count = 0;
  /// The irreplaceable ones of those that were required.
  size_t required_count = 0;
  /// The required ones that the latest fetch did not find.
  size_t unavailable_count = 0;
  /// The missing ones whose fetched copy could not be stored.
  size_t unwritable_count = 0;
};

/// Finds a node's damaged blobs, and fetches those and the required ones from other members.
///
/// A blob that is missing on every voter is lost. Nothing waits for it any more, but it is still
/// requested, because a disk or a quarantined copy may return. Callbacks never run inline.
class BlobRepairer final : private Poller {
 public:
  /// Tells whether the blob `name` can be recomputed, so that no member waits for it.
  using RecomputablePredicate = bool (*)(std::string_view name);

  BlobRepairer(Environment& environment, PeerNetwork& network, BlobStore& store,
               RecomputablePredicate is_recomputable);

  /// `observer` must live until remove_partition().
  void add_partition(PartitionId partition_id, RepairObserver& observer);
  /// Ends the partition's repairs. Deletes no file.
  void remove_partition(PartitionId partition_id);
  void set_sources(PartitionId partition_id, BlobSources sources);
  /// While it has a value, each missing blob that was not written since this call is inherited from
  /// `generation` (see blob_quarantine.hpp). Another value replaces it only after a blob was
  /// written.
  void set_inherited_generation(PartitionId partition_id, std::optional<uint64_t> generation);

  /// Produces a blob's content, from a peer if the local copy is absent or damaged. Fails with
  /// kCorruptData if the blob is lost, and otherwise with kUnavailable.
  void read_blob(const BlobKey& key, std::function<void(Result<Bytes>)> on_read);
  /// Reads all files of the partition, and starts the repair of the damaged ones.
  void verify_partition(PartitionId partition_id, BlobVerifier::Callback on_finished) {
    verifier_.verify_partition(partition_id, std::move(on_finished));
  }

  /// Fetches the blob unless its file is intact.
  void require_blob(const BlobKey& key);
  /// Ends the repair of a blob that the caller writes or deletes. A damaged file counts as missing
  /// until it is replaced or gone.
  void cancel_repair(const BlobKey& key);
  /// As cancel_repair(), for the blobs of a shard whose names begin with `prefix.name`.
  void cancel_repairs(const BlobKey& prefix);
  /// Undoes every require_blob() of the partition, and resumes the repair of damaged files.
  void clear_requirements(PartitionId partition_id);

  [[nodiscard]] const RepairCounts& get_counts(PartitionId partition_id) const {
    return partitions_.at(partition_id).counts;
  }
  /// Returns the lost blobs that are irreplaceable.
  [[nodiscard]] const std::set<std::string>& get_lost_names(PartitionId partition_id) {
    return partitions_[partition_id].lost_names;
  }

 private:
  struct Repair {
    bool is_required = false;
    /// A read of the file failed. It is repaired for as long as it exists.
    bool is_damaged = false;
    /// A pending write or removal will end the damage, so nothing is fetched.
    bool is_superseded = false;
    /// A readable file may not be durable.
    bool has_failed_write = false;
    /// The latest attempt ended with a failed write.
    bool is_unwritable = false;
    bool has_failed_fetch = false;
    bool is_lost = false;
    std::optional<uint64_t> inherited_generation;
    bool has_inheritance_marker = false;
  };

  struct PartitionRepairs {
    RepairObserver* observer = nullptr;
    BlobSources sources;
    std::optional<uint64_t> inherited_generation;
    /// Written since `inherited_generation` was set.
    std::set<std::string> new_names;
    RepairCounts counts;
    std::set<std::string> lost_names;
  };

  Instant poll() override;

  /// Applies `change`, and keeps the counts and the queue in step with it.
  void update_repair(const BlobKey& key, const std::function<void(Repair&)>& change);
  void update_repairs(PartitionId partition_id, const std::function<void(Repair&)>& change);
  void count_repair(const BlobKey& key, const Repair& repair, int increment);
  [[nodiscard]] bool needs_copy(const BlobKey& key) const;
  void record_read_error(const BlobKey& key, const Error& error);

  void read_local_file(const BlobKey& key, std::function<void(Result<Bytes>)> on_read);
  void answer_query(const BlobQuery& query, const BlobExchange::Responder& respond);
  [[nodiscard]] pb::BlobResponse describe_absence(const BlobKey& key) const;
  void fetch_file(const BlobKey& key, std::optional<uint64_t> inherited_generation,
                  BlobExchange::FetchCallback callback);

  /// The steps of one attempt, which ends with finish_attempt().
  void check_local_file(const BlobKey& key);
  void check_quarantine(const BlobKey& key);
  void finish_fetch(const BlobKey& key, FetchResult result);
  void store_copy(const BlobKey& key, Bytes file);
  void finish_attempt(const BlobKey& key);

  Environment& environment_;
  BlobStore& store_;
  RecomputablePredicate is_recomputable_;
  BlobExchange exchange_;
  BlobScrubber scrubber_;
  BlobVerifier verifier_;
  std::map<PartitionId, PartitionRepairs> partitions_;
  std::map<BlobKey, Repair> repairs_;
  /// The time of each blob's next attempt, or kNever while one is running.
  std::map<BlobKey, Instant> attempt_times_;
  std::set<std::pair<Instant, BlobKey>> due_attempts_;
  size_t running_attempt_count_ = 0;
};

/// The error of a read of a lost blob.
[[nodiscard]] tl::unexpected<Error> make_lost_blob_error(std::string_view name);

}  // namespace tickarena
