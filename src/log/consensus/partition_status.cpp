#include "log/consensus/partition_status.hpp"

namespace tickarena {

std::string_view get_role_name(MemberRole role) {
  switch (role) {
    case MemberRole::kRecovering:
      return "recovering";
    case MemberRole::kFollower:
      return "follower";
    case MemberRole::kCandidate:
      return "candidate";
    case MemberRole::kLeader:
      return "leader";
    case MemberRole::kFailed:
      return "failed";
  }
  return "unknown";
}

}  // namespace tickarena
