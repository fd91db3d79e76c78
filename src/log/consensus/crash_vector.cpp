#include "log/consensus/crash_vector.hpp"

#include "base/hash.hpp"

namespace tickarena::raft {

CrashVector::CrashVector(const IncarnationList& list) {
  for (const pb::MemberIncarnation& message : list) {
    merge_element(NodeId{message.node_id()},
                  {{message.loss_count(), message.number(), message.nonce()},
                   message.disk_id_min(),
                   message.disk_id_max()});
  }
}

Incarnation CrashVector::get_incarnation(NodeId node_id) const {
  const auto entry = elements_.find(node_id);
  return entry == elements_.end() ? Incarnation{} : entry->second.incarnation;
}

bool CrashVector::has_disk(NodeId node_id) const {
  const auto entry = elements_.find(node_id);
  return entry != elements_.end() && entry->second.disk_id_max != 0;
}

bool CrashVector::has_replaced_disk(NodeId node_id) const {
  const auto entry = elements_.find(node_id);
  return entry != elements_.end() && entry->second.disk_id_min < entry->second.disk_id_max;
}

void CrashVector::encode(IncarnationList& list) const {
  for (const auto& [node_id, element] : elements_) {
    pb::MemberIncarnation& message = *list.Add();
    message.set_node_id(node_id.value);
    message.set_loss_count(element.incarnation.loss_count);
    message.set_number(element.incarnation.number);
    message.set_nonce(element.incarnation.nonce);
    message.set_disk_id_min(element.disk_id_min);
    message.set_disk_id_max(element.disk_id_max);
  }
}

void CrashVector::raise_incarnation(NodeId node_id, Incarnation incarnation) {
  merge_element(node_id, {.incarnation = incarnation});
}

void CrashVector::record_empty_disk(NodeId node_id, uint64_t disk_id) {
  merge_element(node_id, {.disk_id_min = disk_id, .disk_id_max = disk_id});
}

std::vector<NodeId> CrashVector::merge(const CrashVector& other) {
  std::vector<NodeId> raised_ids;
  for (const auto& [node_id, element] : other.elements_) {
    if (element.incarnation > get_incarnation(node_id)) {
      raised_ids.push_back(node_id);
    }
    merge_element(node_id, element);
  }
  return raised_ids;
}

void CrashVector::merge_element(NodeId node_id, const Element& other) {
  Element& merged = elements_[node_id];
  merged = {std::max(merged.incarnation, other.incarnation),
            std::min(merged.disk_id_min, other.disk_id_min),
            std::max(merged.disk_id_max, other.disk_id_max)};
  Bytes bytes;
  ByteWriter writer(bytes);
  for (const auto& [member_id, element] : elements_) {
    writer.write(member_id.value);
    writer.write(element.incarnation.loss_count);
    writer.write(element.incarnation.number);
    writer.write(element.incarnation.nonce);
    writer.write(element.disk_id_min);
    writer.write(element.disk_id_max);
  }
  hash_ = hash_bytes(bytes);
}

}  // namespace tickarena::raft
