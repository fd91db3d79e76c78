#pragma once

#include <map>
#include <string>

#include "net/http_message.hpp"

namespace tickarena {

/// The web app: file contents by URL path, such as "/index.html". They are held in memory, so a
/// request never names a path on disk.
using StaticFiles = std::map<std::string, Bytes, std::less<>>;

/// Reads the regular files below `directory`. Blocks, so it belongs in start-up code.
[[nodiscard]] Result<StaticFiles> load_static_files(const std::string& directory);

/// Answers a GET or HEAD request; "/" names "/index.html". A client that accepts gzip gets the file
/// with the suffix ".gz", if there is one.
[[nodiscard]] HttpResponse serve_static_file(const StaticFiles& files, const HttpRequest& request);

}  // namespace tickarena
