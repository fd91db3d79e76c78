#pragma once

#include <string_view>

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace tickarena::scene {

/// Turns a JSON scene document (docs/scenes.md) into the binary scene that the log stores. The
/// shortest document is `{"kind": "field", "bodies": 400, "rovers": 20, "seed": 1}`.
///
/// Accepts untrusted text. Returns kTooLarge, kMalformed or kInvalidArgument, with a message that
/// names the line and the field. Takes a few milliseconds for 5,000 generated bodies, and tens for
/// a document of the maximum size.
[[nodiscard]] Result<Bytes> compile_scene(std::string_view document);

}  // namespace tickarena::scene
