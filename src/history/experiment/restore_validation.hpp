#pragma once

#include <string_view>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "proto/partition.pb.h"

/// The checks that keep a restore from breaking the invariants that a sequencer asserts.
namespace tickarena {

/// Parses what serialize_arena_record() returned.
Result<pb::ArenaRecord> parse_restored_record(ByteView content);

Result<void> validate_restored_blob(std::string_view name, ByteView frame);

}  // namespace tickarena
