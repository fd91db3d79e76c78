#pragma once

#include <map>
#include <vector>

#include "base/ids.hpp"
#include "proto/consensus.pb.h"

namespace tickarena::raft {

using IncarnationList = google::protobuf::RepeatedPtrField<pb::MemberIncarnation>;

/// A period in which a member has lost nothing that it synced. Every start without a valid restart
/// marker begins a greater one.
struct Incarnation {
  /// How often an operator has declared the member lost. A lower count is banned.
  uint32_t loss_count = 0;
  /// 0 from a declaration until the member returns.
  uint32_t number = 0;
  /// Tells apart two starts that chose the same number.
  uint64_t nonce = 0;

  [[nodiscard]] bool is_lost() const { return loss_count > 0 && number == 0; }
  auto operator<=>(const Incarnation&) const = default;
};

/// The greatest known incarnation of each member of a partition. Stored in the WAL.
class CrashVector {
 public:
  CrashVector() = default;
  explicit CrashVector(const IncarnationList& list);

  [[nodiscard]] Incarnation get_incarnation(NodeId node_id) const;
  /// Returns true if `node_id` is known to have been a member.
  [[nodiscard]] bool has_disk(NodeId node_id) const;
  /// Returns true if `node_id` has started on an empty disk more than once.
  [[nodiscard]] bool has_replaced_disk(NodeId node_id) const;
  /// Changes with the content.
  [[nodiscard]] uint64_t get_hash() const { return hash_; }
  void encode(IncarnationList& list) const;

  /// Has no effect unless `incarnation` is greater than the known one.
  void raise_incarnation(NodeId node_id, Incarnation incarnation);
  /// `node_id` has started on an empty disk, for which it drew the random `disk_id`.
  void record_empty_disk(NodeId node_id, uint64_t disk_id);
  /// Returns the members whose incarnation `other` has raised.
  std::vector<NodeId> merge(const CrashVector& other);

 private:
  struct Element {
    Incarnation incarnation;
    uint64_t disk_id_min = UINT64_MAX;
    uint64_t disk_id_max = 0;
  };

  void merge_element(NodeId node_id, const Element& other);

  std::map<NodeId, Element> elements_;
  uint64_t hash_ = 0;
};

}  // namespace tickarena::raft
