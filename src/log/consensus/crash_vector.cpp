#include "log/consensus/crash_vector.hpp"

#include "base/hash.hpp"

namespace tickarena::raft {

CrashVector::CrashVector(const IncarnationList& list) {
  for (const pb::MemberIncarnation& element : list) {
    raise_incarnation(NodeId{element.node_id()},
                      {element.loss_count(), element.number(), element.nonce()});
  }
}

Incarnation CrashVector::get_incarnation(NodeId node_id) const {
  const auto entry = incarnations_.find(node_id);
  return entry == incarnations_.end() ? Incarnation{} : entry->second;
}

void CrashVector::encode(IncarnationList& list) const {
  for (const auto& [node_id, incarnation] : incarnations_) {
    pb::MemberIncarnation& element = *list.Add();
    element.set_node_id(node_id.value);
    element.set_loss_count(incarnation.loss_count);
    element.set_number(incarnation.number);
    element.set_nonce(incarnation.nonce);
  }
}

bool CrashVector::raise_incarnation(NodeId node_id, Incarnation incarnation) {
  if (incarnation <= get_incarnation(node_id)) {
    return false;
  }
  incarnations_[node_id] = incarnation;
  Bytes bytes;
  ByteWriter writer(bytes);
  for (const auto& [member_id, known] : incarnations_) {
    writer.write(member_id.value);
    writer.write(known.loss_count);
    writer.write(known.number);
    writer.write(known.nonce);
  }
  hash_ = hash_bytes(bytes);
  return true;
}

std::vector<NodeId> CrashVector::merge(const CrashVector& other) {
  std::vector<NodeId> raised_ids;
  for (const auto& [node_id, incarnation] : other.incarnations_) {
    if (raise_incarnation(node_id, incarnation)) {
      raised_ids.push_back(node_id);
    }
  }
  return raised_ids;
}

}  // namespace tickarena::raft
