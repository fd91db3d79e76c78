#include "roles/gateway/static_files.hpp"

#include <array>
#include <filesystem>
#include <fstream>

#include "base/hash.hpp"

namespace tickarena {
namespace {

/// Routers and other gateways have their own origins, so connections are not restricted.
constexpr const char* kContentSecurityPolicy =
    "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; connect-src * data: blob:; "
    "img-src 'self' data: blob:; style-src 'self' 'unsafe-inline'; worker-src 'self' blob:; "
    "base-uri 'none'";

std::string get_content_type(std::string_view path) {
  static constexpr auto kContentTypes = std::to_array<std::pair<std::string_view, const char*>>({
      {".html", "text/html; charset=utf-8"},
      {".js", "text/javascript; charset=utf-8"},
      {".mjs", "text/javascript; charset=utf-8"},
      {".css", "text/css; charset=utf-8"},
      {".json", "application/json"},
      {".wasm", "application/wasm"},
      {".svg", "image/svg+xml"},
      {".png", "image/png"},
      {".ico", "image/x-icon"},
      {".woff2", "font/woff2"},
  });
  for (const auto& [extension, content_type] : kContentTypes) {
    if (path.ends_with(extension)) {
      return content_type;
    }
  }
  return "application/octet-stream";
}

}  // namespace

Result<StaticFiles> load_static_files(const std::string& directory) {
  StaticFiles files;
  try {
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
      if (!entry.is_regular_file()) {
        continue;
      }
      Bytes& content = files["/" + entry.path().lexically_relative(directory).generic_string()];
      content.resize(entry.file_size());
      if (!std::ifstream(entry.path(), std::ios::binary)
               .read(content.data(), std::ssize(content))) {
        return make_error(ErrorCode::kIoError, "cannot read path={}", entry.path().string());
      }
    }
  } catch (const std::filesystem::filesystem_error& error) {
    return make_error(ErrorCode::kIoError, "cannot read directory={}: {}", directory,
                      error.code().message());
  }
  return files;
}

HttpResponse serve_static_file(const StaticFiles& files, const HttpRequest& request) {
  const std::string_view path = request.get_path() == "/" ? "/index.html" : request.get_path();
  const auto file = files.find(path);
  if (file == files.end()) {
    return make_error_response({ErrorCode::kNotFound, fmt::format("path={} does not exist", path)});
  }
  const std::string entity_tag = fmt::format("\"{:016x}\"", hash_bytes(file->second));
  const bool is_cached = find_header(request.headers, "If-None-Match") == entity_tag;
  return {.status = is_cached ? 304U : 200U,
          .headers = {{"Content-Type", get_content_type(path)},
                      {"Content-Security-Policy", kContentSecurityPolicy},
                      {"Cache-Control", "no-cache"},
                      {"ETag", entity_tag}},
          .body = is_cached ? Bytes() : file->second};
}

}  // namespace tickarena
