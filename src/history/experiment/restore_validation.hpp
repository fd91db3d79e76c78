#pragma once

#include <string_view>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "proto/partition.pb.h"

/// The checks that keep a restore from breaking the invariants that a sequencer asserts.
namespace tickarena {

/// Parses what serialize_arena_record() returned. `format_version_max` is the cluster's.
Result<pb::ArenaRecord> parse_restored_record(ByteView content,
                                              uint32_t format_version_max = UINT32_MAX);

Result<void> validate_restored_blob(std::string_view name, ByteView frame);

}  // namespace tickarena
