#include "cluster/auth/usage_limiter.hpp"

#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "base/hash.hpp"
#include "cluster/auth/token.hpp"

namespace tickarena {
namespace {

/// 16 sessions with two connections each.
constexpr size_t kIdentityConnectionCountMax = 32;
/// 1,000 participants with a browser and a program, and two connections for each.
constexpr size_t kLinkConnectionCountMax = 4'096;
/// Alone on a node, a link gets 8/9 of the capacity and a teacher 16/17.
constexpr size_t kLinkFreeMultiple = 8;
constexpr size_t kTeacherFreeMultiple = 16;
constexpr size_t kHolderCountMax = 3;

/// One of the parties that a lease counts against.
struct Holder {
  std::string_view kind;
  uint64_t key;
  size_t amount_max;
  size_t free_multiple;
};

boost::container::static_vector<Holder, kHolderCountMax> list_holders(const TokenClaims& claims,
                                                                      const UsageLimits& limits) {
  const uint64_t arena_id = claims.arena_id.value_or(ArenaId{}).value;
  boost::container::static_vector<Holder, kHolderCountMax> holders;
  if (!claims.subject.empty()) {
    holders.push_back({"identity",
                       hash_bytes(fmt::format("identity {} {}", arena_id, claims.subject)),
                       limits.identity_max, kLinkFreeMultiple});
  }
  if (claims.arena_id) {
    const bool is_spectator = claims.role == Role::kSpectator;
    holders.push_back({"link",
                       hash_bytes(fmt::format("link {} {} {} {}", arena_id, claims.link_id,
                                              get_role_name(claims.role), claims.grantor)),
                       is_spectator ? limits.spectator_link_max : limits.link_max,
                       kLinkFreeMultiple});
  }
  const bool is_separate = limits.separates_spectators && claims.role == Role::kSpectator;
  holders.push_back({"teacher",
                     hash_bytes((is_separate ? "spectators " : "teacher ") +
                                (claims.grantor.empty() ? claims.subject : claims.grantor)),
                     limits.teacher_max, kTeacherFreeMultiple});
  return holders;
}

}  // namespace

struct UsageLimiter::State {
  UsageLimits limits;
  std::mutex mutex;
  size_t total_amount = 0;
  /// By Holder::key.
  boost::unordered_flat_map<uint64_t, size_t> amounts;
};

struct UsageLimiter::Lease {
  Lease(std::shared_ptr<State> state, size_t amount) : state(std::move(state)), amount(amount) {}
  Lease(const Lease&) = delete;
  Lease& operator=(const Lease&) = delete;

  ~Lease() {
    const std::scoped_lock lock(state->mutex);
    state->total_amount -= amount;
    for (const uint64_t key : keys) {
      size_t& held_amount = state->amounts[key];
      held_amount -= amount;
      if (held_amount == 0) {
        state->amounts.erase(key);
      }
    }
  }

  std::shared_ptr<State> state;
  size_t amount;
  boost::container::static_vector<uint64_t, kHolderCountMax> keys;
};

UsageLimits make_connection_limits(size_t capacity) {
  return {.resource_name = "connections",
          .capacity = capacity,
          .identity_max = kIdentityConnectionCountMax,
          .link_max = kLinkConnectionCountMax,
          .spectator_link_max = SIZE_MAX,
          .separates_spectators = true};
}

UsageLimiter::UsageLimiter(UsageLimits limits) : state_(std::make_shared<State>()) {
  state_->limits = limits;
}

Result<UsageLease> UsageLimiter::acquire(const TokenClaims& claims, size_t amount) {
  const UsageLimits& limits = state_->limits;
  const auto holders = list_holders(claims, limits);
  const std::scoped_lock lock(state_->mutex);
  const size_t free_amount = limits.capacity - state_->total_amount;
  bool has_room = amount <= free_amount;
  for (const Holder& holder : holders) {
    const auto entry = state_->amounts.find(holder.key);
    const size_t new_amount = amount + (entry == state_->amounts.end() ? 0 : entry->second);
    if (new_amount > holder.amount_max) {
      return make_error(ErrorCode::kRateLimited, "one {} may have at most {} {} at a time",
                        holder.kind, holder.amount_max, limits.resource_name);
    }
    has_room &= new_amount <= std::max(limits.identity_max, holder.free_multiple * free_amount);
  }
  if (!has_room) {
    return make_error(ErrorCode::kOverloaded, "the node has {} of at most {} {}",
                      state_->total_amount, limits.capacity, limits.resource_name);
  }
  auto lease = std::make_shared<Lease>(state_, amount);
  state_->total_amount += amount;
  for (const Holder& holder : holders) {
    state_->amounts[holder.key] += amount;
    lease->keys.push_back(holder.key);
  }
  return lease;
}

}  // namespace tickarena
