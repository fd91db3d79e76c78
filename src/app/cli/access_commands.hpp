#pragma once

#include <string>

#include "client/native/api_client.hpp"

namespace tickarena::cli {

Result<void> show_roster(ApiClient& client, uint64_t arena_id, bool prints_json);
Result<void> list_links(ApiClient& client, uint64_t arena_id, bool prints_json);
Result<void> revoke_link(ApiClient& client, uint64_t arena_id, uint64_t link_id,
                         bool removes_objects, bool prints_json);
Result<void> remove_student(ApiClient& client, uint64_t arena_id, uint32_t participant_id,
                            bool prints_json);
/// `field` is "subject" or "token".
Result<void> revoke_subject(ApiClient& client, const std::string& field, const std::string& value,
                            bool prints_json);

}  // namespace tickarena::cli
