#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <map>
#include <random>

#include "cluster/auth/token.hpp"
#include "roles/controller/key_deletions.hpp"

namespace tickarena {
namespace {

/// Key indices in the order of the file.
using KeyFile = std::vector<size_t>;

constexpr std::array<std::string_view, 3> kPublicKeyPoints = {
    "DxfKXX2UISbfkj9fkIhLEaSMLpOC\nvhvBErtPWaR2qwO/zGjKuL6Hmb98HGTF1oyfV81IWxcXTzFKUUY7xmX5PQ==",
    "qQIL1XKWeHFbzVLB0TQs9wbHki0R\nj58J+s/8ARASGxAWzQ2ugSZyRcanm1o3Nh8ZPcpyQmPygkU/LH78w2tX4Q==",
    "NKELvISI+oTvYeRjkbB0qD2q9VgD\n9BKni/eJxuToQAfC9iOJUPwMsaQhTyLfXaFquRQJXjUuzrod0o7TkS9ROQ=="};

/// Runs the documented key procedures on hosts with a gateway and a router each, with faults
/// between their steps. The nodes have a real TokenAuthority, and the controller is
/// add_key_changes().
class RotationModel {
 public:
  RotationModel(uint32_t seed, bool uses_sign_in_keys)
      : random_(seed), uses_sign_in_keys_(uses_sign_in_keys) {
    for (size_t key_index = 0; key_index < kPublicKeyPoints.size(); ++key_index) {
      const TokenAuthority authority = make_authority({key_index}, kGatewayIndex);
      credentials_.push_back(
          {.key_hash = authority.get_key_fingerprints().front(),
           .issuer_key_hash = uses_sign_in_keys ? authority.list_issuer_keys().front() : 0});
    }
    // The controller may first see the hosts during a rotation.
    files_.push_back(seed % 2 == 0 ? KeyFile{0} : KeyFile{0, 1});
    while (hosts_.size() <= seed % 3) {
      add_host();
    }
    exchange_reports();
  }

  void run_random_step() {
    wall_time_ += kStepDuration;
    const size_t host_index = random_() % hosts_.size();
    Host& host = hosts_[host_index];
    const auto record_step = [&](std::string_view name) {
      trace_ += fmt::format("host {}: {} [{}]\n", host_index, name, fmt::join(host.file, ","));
    };
    switch (random_() % 9) {
      case 0:
        host.is_running = false;
        record_step("stop");
        break;
      case 1:
        host.is_running = true;
        record_step("resume");
        break;
      case 2:
        install_outdated_file(host);
        [[fallthrough]];
      case 3:
        restart_host(host);
        record_step("restart");
        break;
      case 4:
        if (host.is_running && host.file == files_.back()) {
          reload_host(host);
          record_step("reload");
        }
        break;
      case 5:
        replace_controller_leader();
        break;
      case 6:
        if (hosts_.size() < 4 && random_() % 4 == 0) {
          trace_ += "host added\n";
          add_host();
        }
        break;
      default:
        run_procedure_step();
    }
    exchange_reports();
  }

  /// Hosts with the current file accept all its keys, and no host accepts another key.
  [[nodiscard]] testing::AssertionResult check_invariants() const {
    for (const Host& host : hosts_) {
      for (size_t index = 0; host.is_running && index < (uses_sign_in_keys_ ? 1 : 2); ++index) {
        const TokenAuthority& authority = host.nodes[index].authority;
        for (size_t key_index = 0; key_index < credentials_.size(); ++key_index) {
          const bool is_accepted =
              authority.check_keys() &&
              authority.get_revocations()->check_credential(credentials_[key_index]);
          if (is_current(key_index) ? !is_accepted && host.file == files_.back() : is_accepted) {
            return testing::AssertionFailure()
                   << fmt::format("host {} has is_accepted={} for key {} after:\n{}",
                                  &host - hosts_.data(), is_accepted, key_index, trace_);
          }
        }
      }
    }
    return check_guest_links();
  }

  /// A guest's link ends exactly if the guest's token outlasts the step that deleted its key.
  [[nodiscard]] testing::AssertionResult check_guest_links() const {
    using TimePair = std::pair<std::chrono::sys_seconds, std::chrono::sys_seconds>;
    for (const Host& host : hosts_) {
      if (!host.is_running || host.file != files_.back() || uses_sign_in_keys_) {
        continue;
      }
      const auto revocations = host.nodes[kGatewayIndex].authority.get_revocations();
      for (const auto& [key_index, deleted_at] : deletion_times_) {
        for (const auto expires_at : {deleted_at, deleted_at + kStepDuration}) {
          for (const auto& [issued_at, used_at] :
               {TimePair{}, TimePair{deleted_at, {}}, TimePair{{}, deleted_at},
                TimePair{deleted_at + kClockSkewMax, deleted_at}}) {
            Credential link = credentials_[files_.back().front()];
            link.issued_at = issued_at;
            link.creator_token = {credentials_[key_index].key_hash, expires_at, used_at};
            if (const bool is_accepted = revocations->check_credential(link).has_value();
                is_accepted != (expires_at == deleted_at)) {
              return testing::AssertionFailure()
                     << fmt::format("a link from key {} has is_accepted={} after:\n{}", key_index,
                                    is_accepted, trace_);
            }
          }
        }
      }
    }
    return testing::AssertionSuccess();
  }

  /// Starts all hosts with an empty controller, and restores the revocations. The hosts start with
  /// the keys of an earlier file too, and delete those before or after the restore.
  void replace_cluster() {
    wall_time_ += kStepDuration;
    const pb::ClusterMap backup = map_;
    map_.clear_revocations();
    map_.clear_deleted_token_key_fingerprints();
    deleted_keys_.clear();
    KeyFile initial_file = files_.back();
    std::ranges::remove_copy_if(select_earlier_file(), std::back_inserter(initial_file),
                                [this](size_t key_index) { return is_current(key_index); });
    for (Host& host : hosts_) {
      host.is_running = true;
      host.file = files_.back();
      for (size_t index = 0; index < host.nodes.size(); ++index) {
        host.nodes[index] = {host.nodes[index].entry, make_authority(initial_file, index), {}};
        host.nodes[index].entry->clear_key_history();
      }
    }
    exchange_reports();
    const bool restores_first = random_() % 2 == 0;
    trace_ += fmt::format("cluster replaced with [{}], restores_first={}\n",
                          fmt::join(initial_file, ","), restores_first);
    for (const bool restores : {restores_first, !restores_first}) {
      if (restores) {
        map_.mutable_revocations()->MergeFrom(backup.revocations());
      } else {
        std::ranges::for_each(hosts_, [this](Host& host) { reload_host(host); });
      }
      exchange_reports();
    }
  }

  KeyFile select_earlier_file() { return files_[random_() % files_.size()]; }

  /// A restore brings a key's deletion into the map only as a revocation.
  void restore_key_deletion(size_t key_index) {
    map_.add_revocations()->set_subject(format_key_subject(credentials_[key_index].key_hash));
    exchange_reports();
  }

  /// The host has the map, and the controller has no report from it yet.
  void join_host(const KeyFile& file) {
    trace_ += fmt::format("host joins with [{}]\n", fmt::join(file, ","));
    add_host();
    Host& host = hosts_.back();
    host.file = file;
    start_nodes(host);
    for (Node& node : host.nodes) {
      deliver_map(node);
    }
  }

  void complete_join() { exchange_reports(); }

 private:
  static constexpr size_t kGatewayIndex = 0;
  static constexpr std::chrono::seconds kStepDuration{100};

  struct Node {
    pb::NodeEntry* entry;
    TokenAuthority authority;
    std::vector<uint64_t> keys_deleted_at_start;
  };

  struct Host {
    KeyFile file;
    bool is_running = true;
    std::vector<Node> nodes;
  };

  [[nodiscard]] bool is_current(size_t key_index) const {
    return std::ranges::count(files_.back(), key_index) > 0;
  }

  /// Returns the secret keys and the public keys.
  [[nodiscard]] std::pair<std::string, std::string> format_keys(const KeyFile& file,
                                                                size_t node_index) const {
    std::string secret_keys = uses_sign_in_keys_ ? std::string(64, 'f') : "";
    std::string public_keys;
    for (const size_t key_index : file) {
      if (!uses_sign_in_keys_) {
        secret_keys += fmt::format("{:064}\n", key_index);
      } else if (node_index == kGatewayIndex) {
        public_keys += fmt::format(
            "-----BEGIN PUBLIC KEY-----\nMFkwEwYHKoZIzj0CAQYIKoZIzj0DAQcDQgAE{}\n"
            "-----END PUBLIC KEY-----\n",
            kPublicKeyPoints.at(key_index));
      }
    }
    return {secret_keys, public_keys};
  }

  [[nodiscard]] TokenAuthority make_authority(const KeyFile& file, size_t node_index) const {
    const auto [secret_keys, public_keys] = format_keys(file, node_index);
    return TokenAuthority::create(secret_keys, "test", public_keys).value();
  }

  /// Returns the file after a step of a rotation, or an earlier file, which undoes steps.
  KeyFile select_next_file() {
    if (random_() % 3 == 0) {
      return select_earlier_file();
    }
    KeyFile file = files_.back();
    const size_t key_index = random_() % credentials_.size();
    if (std::erase(file, key_index) == 0) {
      file.push_back(key_index);
    } else if (file.empty() || random_() % 3 == 0) {
      file.insert(file.begin(), key_index);
    }
    return file;
  }

  /// The operator corrects the running hosts that missed a step, and then changes all of them.
  void run_procedure_step() {
    if (std::ranges::none_of(hosts_, &Host::is_running)) {
      return;
    }
    // Only token keys must be put back without a restart.
    const bool restarts_first = uses_sign_in_keys_ && random_() % 4 == 0;
    for (const KeyFile& file : {files_.back(), select_next_file()}) {
      for (const size_t key_index : files_.back()) {
        deletion_times_[key_index] = wall_time_;
      }
      files_.push_back(file);
      std::erase_if(deletion_times_, [this](const auto& entry) { return is_current(entry.first); });
      for (Host& host : hosts_) {
        if (host.is_running && std::exchange(host.file, file) != file) {
          if (restarts_first) {
            restart_host(host);
          }
          reload_host(host);
        }
      }
      exchange_reports();
    }
    trace_ += fmt::format("running hosts: install [{}], restarts_first={}\n",
                          fmt::join(files_.back(), ","), restarts_first);
  }

  /// A file without a deleted key, or one on every host, would equal a deliberate change.
  void install_outdated_file(Host& host) {
    const KeyFile file = select_earlier_file();
    if (!std::ranges::all_of(file, [this](size_t key_index) { return is_current(key_index); }) &&
        std::ranges::any_of(hosts_, [&](const Host& other) {
          return &other != &host && other.file == files_.back();
        })) {
      host.file = file;
    }
  }

  void add_host() {
    Host& host = hosts_.emplace_back();
    host.file = files_.back();
    for (const pb::NodeRole role : {pb::NODE_ROLE_GATEWAY, pb::NODE_ROLE_ROUTER}) {
      pb::NodeEntry* entry = map_.add_nodes();
      entry->mutable_description()->set_role(role);
      entry->mutable_description()->set_node_id(map_.nodes_size() - 1);
      host.nodes.push_back({entry, make_authority(host.file, host.nodes.size()), {}});
    }
  }

  void start_nodes(Host& host) const {
    for (size_t index = 0; index < host.nodes.size(); ++index) {
      Node& node = host.nodes[index];
      node.authority = make_authority(host.file, index);
      node.keys_deleted_at_start = node.authority.get_key_fingerprints();
      std::erase_if(node.keys_deleted_at_start,
                    [this](uint64_t key) { return !deleted_keys_.contains(key); });
    }
  }

  void restart_host(Host& host) {
    host.is_running = false;
    exchange_reports();
    start_nodes(host);
    host.is_running = true;
    exchange_reports();
  }

  void reload_host(Host& host) {
    for (size_t index = 0; index < host.nodes.size(); ++index) {
      const auto [secret_keys, public_keys] = format_keys(host.file, index);
      EXPECT_TRUE(host.nodes[index].authority.set_keys(secret_keys, public_keys));
      if (random_() % 2 == 0) {
        exchange_reports();
      }
    }
  }

  void replace_controller_leader() {
    trace_ += "controller failover\n";
    for (pb::NodeEntry& entry : *map_.mutable_nodes()) {
      entry.clear_load();
    }
    exchange_reports(/*awaits_reports=*/true);
  }

  void deliver_map(Node& node) const {
    RevocationSet revocations;
    revocations.require_issuer_keys();
    for (const uint64_t key : deleted_keys_) {
      revocations.add_key_deletion(key);
    }
    for (const pb::SubjectRevocation& revocation : map_.revocations()) {
      revocations.revoke_subject(
          revocation.subject(),
          std::chrono::sys_seconds(std::chrono::seconds(revocation.revoked_at_unix_s())));
    }
    node.authority.set_revocations(revocations);
    node.authority.set_keys_suspect(std::ranges::any_of(
        node.keys_deleted_at_start, [this](uint64_t key) { return deleted_keys_.contains(key); }));
  }

  static void report_load(const Node& node) {
    const auto assign_keys = [](auto* field, const auto& keys) {
      field->Assign(keys.begin(), keys.end());
    };
    pb::NodeLoad& load = *node.entry->mutable_load();
    const KeyReloads reloads = node.authority.get_key_reloads();
    assign_keys(load.mutable_token_key_fingerprints(), node.authority.get_key_fingerprints());
    assign_keys(load.mutable_issuer_key_hashes(), node.authority.list_issuer_keys());
    assign_keys(load.mutable_deleted_token_key_fingerprints(), reloads.removed_keys);
    assign_keys(load.mutable_confirmed_key_fingerprints(), reloads.confirmed_keys);
  }

  void apply_update(const pb::ControllerUpdate& update) {
    deleted_keys_.insert(update.deleted_token_key_fingerprints().begin(),
                         update.deleted_token_key_fingerprints().end());
    for (const uint64_t key : update.reinstated_token_key_fingerprints()) {
      deleted_keys_.erase(key);
    }
    map_.mutable_deleted_token_key_fingerprints()->Assign(deleted_keys_.begin(),
                                                          deleted_keys_.end());
    for (const pb::NodeKeyHistory& changed : update.key_histories()) {
      *map_.mutable_nodes(static_cast<int>(changed.node_id()))->mutable_key_history() =
          changed.history();
    }
    map_.mutable_revocations()->MergeFrom(update.revocations());
  }

  void exchange_reports(bool awaits_reports = false) {
    for (int round = 0; round < 5; ++round) {
      for (Host& host : hosts_) {
        for (Node& node : host.nodes) {
          node.entry->set_is_alive(host.is_running);
          if (host.is_running) {
            deliver_map(node);
            report_load(node);
          }
        }
      }
      pb::ControllerUpdate update;
      add_key_changes(map_, awaits_reports, wall_time_, update);
      if (update.ByteSizeLong() == 0) {
        return;
      }
      apply_update(update);
    }
    ADD_FAILURE() << "the controller's state does not converge after:\n" << trace_;
  }

  std::mt19937 random_;
  bool uses_sign_in_keys_;
  std::vector<Host> hosts_;
  /// By key index.
  std::vector<Credential> credentials_;
  /// All that the operator has installed. The last is the current one.
  std::vector<KeyFile> files_;
  /// By the index of a key that is not current: when the operator last deleted it.
  std::map<size_t, std::chrono::sys_seconds> deletion_times_;
  std::chrono::sys_seconds wall_time_{};
  pb::ClusterMap map_;
  std::set<uint64_t> deleted_keys_;
  std::string trace_;
};

void run_rotation_models(uint32_t seed_count, bool uses_sign_in_keys) {
  for (uint32_t seed = 0; seed < seed_count && !testing::Test::HasFailure(); ++seed) {
    RotationModel model(seed, uses_sign_in_keys);
    for (int step = 0; step < 60; ++step) {
      model.run_random_step();
      ASSERT_TRUE(model.check_invariants()) << "seed=" << seed;
    }
    model.replace_cluster();
    ASSERT_TRUE(model.check_invariants()) << "seed=" << seed;
    model.join_host(model.select_earlier_file());
    ASSERT_TRUE(model.check_invariants()) << "seed=" << seed;
    model.complete_join();
    for (int step = 0; step < 20; ++step) {
      ASSERT_TRUE(model.check_invariants()) << "seed=" << seed;
      model.run_random_step();
    }
    ASSERT_TRUE(model.check_invariants()) << "seed=" << seed;
  }
}

TEST(KeyRotationModel, AcceptsExactlyTheCurrentTokenKeys) {
  run_rotation_models(400, /*uses_sign_in_keys=*/false);
}

TEST(KeyRotationModel, AcceptsExactlyTheCurrentSignInKeys) {
  run_rotation_models(60, /*uses_sign_in_keys=*/true);
}

TEST(KeyRotationModel, HostThatJoinsAfterARestoreRefusesADeletedKeyBeforeItsReport) {
  // Three hosts that have only key 0.
  RotationModel model(/*seed=*/2, /*uses_sign_in_keys=*/false);
  model.restore_key_deletion(1);
  model.join_host({0, 1});
  EXPECT_TRUE(model.check_invariants());
  model.complete_join();
  EXPECT_TRUE(model.check_invariants());
}

}  // namespace
}  // namespace tickarena
