#include "app/node/revocation_observer.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/key_inventory.hpp"

namespace tickarena {
namespace {

constexpr Duration kContactCheckInterval = 250ms;
/// A sequencer sends its map on each new link. If no newer one arrives in this time, as while the
/// controller is down, the node's own map is the newest that it can get.
constexpr Duration kMapTimeout = 1s;
/// After a pause of this length, running peers have closed even their idle links to this node.
constexpr Duration kPauseDurationMin = 6s;

}  // namespace

RevocationObserver::RevocationObserver(Environment& environment, PeerNetwork& network,
                                       ClusterClient& cluster, TokenAuthority authority)
    : environment_(environment),
      network_(network),
      cluster_(cluster),
      authority_(std::move(authority)) {
  authority_.require_revocations("the node has no cluster map yet");
  cluster.add_observer(*this);
  environment.add_poller(*this);
}

void RevocationObserver::on_map_changed() {
  merge_map();
  if (detect_isolation(environment_.get_time())) {
    if (!is_isolated_) {
      publish_revocations();
    }
    return;
  }
  has_received_map_ = true;
  last_contact_time_ = environment_.get_time();
  publish_revocations();
}

void RevocationObserver::on_map_offered(const pb::MapOffer& offer) {
  has_unpublished_changes_ |= state_.merge(offer.revocations(), offer.keys());
  if (has_received_map_ && has_unpublished_changes_ && !is_isolated_) {
    publish_revocations();
  }
}

void RevocationObserver::on_history_changed() {
  // The first report to the new controller must have the key states, or it would enable the keys in
  // this node's files.
  merge_map();
}

void RevocationObserver::merge_map() {
  const pb::ClusterMap& map = cluster_.get_map();
  has_unpublished_changes_ |= state_.merge(map.revocations(), map.keys());
  unsaved_times_ = state_.get_revocation_times();
  for (const pb::SubjectRevocation& revocation : map.revocations()) {
    if (revocation.revoked_at_unix_s() >= state_.get_revocation_times().at(revocation.subject())) {
      unsaved_times_.erase(revocation.subject());
    }
  }
  const KeyRegistry saved_keys(map.keys());
  unsaved_keys_.Clear();
  for (const auto& [fingerprint, entry] : state_.get_keys().get_entries()) {
    if (!saved_keys.includes_entry(entry)) {
      *unsaved_keys_.add_entries() = entry;
    }
  }
}

void RevocationObserver::publish_revocations() {
  const pb::NodeDescription& own = cluster_.get_description();
  std::set<uint64_t> peer_keys;
  for (const auto& [fingerprint, status] : list_key_statuses(cluster_.get_map())) {
    if (std::ranges::any_of(status.holding_node_ids,
                            [&](uint32_t node_id) { return node_id != own.node_id(); })) {
      peer_keys.insert(fingerprint);
    }
  }
  // Each new set makes a router check all its viewers.
  if (!has_unpublished_changes_ && !is_isolated_ && peer_keys == peer_keys_) {
    return;
  }
  has_unpublished_changes_ = false;
  peer_keys_ = std::move(peer_keys);
  RevocationSet revocations(
      KeyPolicy(state_.get_keys(), own.role() == pb::NODE_ROLE_GATEWAY, peer_keys_));
  for (const auto& [subject, unix_s] : state_.get_revocation_times()) {
    revocations.revoke_subject(subject, std::chrono::sys_seconds(std::chrono::seconds(unix_s)));
  }
  authority_.set_revocations(std::move(revocations));
  is_isolated_ = false;
}

void RevocationObserver::add_load(pb::NodeReport& report) {
  pb::NodeLoad& load = *report.mutable_load();
  for (const uint64_t fingerprint : authority_.list_fingerprints(pb::KEY_KIND_TOKEN)) {
    load.add_token_key_fingerprints(fingerprint);
  }
  for (const uint64_t fingerprint : authority_.list_fingerprints(pb::KEY_KIND_SIGN_IN)) {
    load.add_sign_in_key_fingerprints(fingerprint);
  }
  const std::shared_ptr<const RevocationSet> revocations = authority_.get_revocations();
  if (const Result<void> readiness =
          is_isolated_ ? revocations->check_freshness() : revocations->get_keys().check_readiness();
      !readiness && (is_isolated_ || load.problem().empty())) {
    load.set_problem(readiness.error().message);
  }
  for (const auto& [subject, unix_s] : unsaved_times_) {
    pb::SubjectRevocation& revocation = *report.add_revocations();
    revocation.set_subject(subject);
    revocation.set_revoked_at_unix_s(unix_s);
    // It was stored once, so the limit for new revocations does not apply.
    revocation.set_is_restored(true);
  }
  if (!unsaved_keys_.entries().empty()) {
    report.mutable_keys()->MergeFrom(unsaved_keys_);
  }
}

bool RevocationObserver::detect_isolation(Instant now) {
  const bool has_timed_out = now - last_contact_time_ >= kIsolationTimeout;
  const bool was_paused = now - next_check_time_ >= kPauseDurationMin;
  if (is_isolated_ || !has_received_map_ || !(has_timed_out || was_paused)) {
    return false;
  }
  next_check_time_ = now + kContactCheckInterval;
  const std::set<NodeId> sequencer_ids = cluster_.get_sequencer_ids();
  if (has_timed_out) {
    is_isolated_ = true;
    last_outage_time_ = now;
    const std::string cause =
        fmt::format("the node has reached none of the sequencers [{}] for {} s",
                    fmt::join(sequencer_ids, ", "), kIsolationTimeout.count());
    spdlog::warn("{}; it accepts no token until it reaches one", cause);
    authority_.require_revocations(cause);
  }
  // After a pause these links still count as responsive, and hold outdated maps.
  for (const NodeId node_id : sequencer_ids) {
    network_.reset_link(node_id);
  }
  return true;
}

Instant RevocationObserver::poll() {
  const Instant now = environment_.get_time();
  if (now < next_check_time_ || detect_isolation(now)) {
    return next_check_time_;
  }
  const std::set<NodeId> sequencer_ids = cluster_.get_sequencer_ids();
  const bool has_contact = std::ranges::any_of(
      sequencer_ids, [this](NodeId node_id) { return network_.is_responsive(node_id); });
  (has_contact ? last_contact_time_ : last_outage_time_) = now;
  if (is_isolated_ && now - last_outage_time_ >= kMapTimeout) {
    publish_revocations();
  }
  return next_check_time_ = now + kContactCheckInterval;
}

}  // namespace tickarena
