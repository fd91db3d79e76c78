#include "log/consensus/configuration.hpp"

namespace tickarena::raft {
namespace {

using NodeList = google::protobuf::RepeatedField<uint32_t>;

NodeSet decode_nodes(const NodeList& list) {
  NodeSet node_ids;
  for (const uint32_t value : list) {
    node_ids.insert(NodeId{value});
  }
  return node_ids;
}

void encode_nodes(const NodeSet& node_ids, NodeList& list) {
  list.Clear();
  for (const NodeId node_id : node_ids) {
    list.Add(node_id.value);
  }
}

uint64_t find_majority_value(const NodeSet& node_ids,
                             const std::function<uint64_t(NodeId)>& get_value) {
  if (node_ids.empty()) {
    return 0;
  }
  std::vector<uint64_t> values(node_ids.size());
  std::ranges::transform(node_ids, values.begin(), std::cref(get_value));
  std::ranges::sort(values, std::greater{});
  return values[get_majority_size(values.size()) - 1];
}

}  // namespace

NodeSet Configuration::get_all_voters() const {
  NodeSet node_ids = voter_ids;
  node_ids.insert(old_voter_ids.begin(), old_voter_ids.end());
  return node_ids;
}

NodeSet Configuration::get_members() const {
  NodeSet node_ids = get_all_voters();
  node_ids.insert(learner_ids.begin(), learner_ids.end());
  return node_ids;
}

uint64_t Configuration::find_quorum_value(const std::function<uint64_t(NodeId)>& get_value) const {
  const uint64_t value = find_majority_value(voter_ids, get_value);
  return is_joint() ? std::min(value, find_majority_value(old_voter_ids, get_value)) : value;
}

bool Configuration::has_quorum(const NodePredicate& predicate) const {
  return find_quorum_value([&](NodeId node_id) { return predicate(node_id) ? 1 : 0; }) == 1;
}

Configuration decode(const pb::LogConfiguration& message) {
  const bool may_lack_voters = message.voter_ids_size() == 1 || !message.old_voter_ids().empty() ||
                               !message.learner_ids().empty();
  return {decode_nodes(message.voter_ids()), decode_nodes(message.old_voter_ids()),
          decode_nodes(message.learner_ids()), may_lack_voters && !message.has_all_voters()};
}

Position decode(const pb::LogPosition& message) {
  return {Term{message.term()}, LogIndex{message.index()}};
}

SnapshotMetadata decode(const pb::SnapshotMetadata& message) {
  return {decode(message.position()), decode(message.configuration()), message.payload_hash()};
}

void encode(const Configuration& configuration, pb::LogConfiguration& message) {
  encode_nodes(configuration.voter_ids, *message.mutable_voter_ids());
  encode_nodes(configuration.old_voter_ids, *message.mutable_old_voter_ids());
  encode_nodes(configuration.learner_ids, *message.mutable_learner_ids());
  message.set_has_all_voters(!configuration.is_reduced);
}

void encode(Position position, pb::LogPosition& message) {
  message.set_term(position.term.value);
  message.set_index(position.index.value);
}

void encode(const SnapshotMetadata& metadata, pb::SnapshotMetadata& message) {
  encode(metadata.position, *message.mutable_position());
  encode(metadata.configuration, *message.mutable_configuration());
  message.set_payload_hash(metadata.payload_hash);
}

}  // namespace tickarena::raft
