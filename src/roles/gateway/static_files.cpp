#include "roles/gateway/static_files.hpp"

#include <algorithm>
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

/// The frame whose worker runs a student's program may evaluate code, but has an opaque origin and
/// no network access.
constexpr std::string_view kProgramFramePath = "/program_frame.html";
constexpr const char* kProgramFramePolicy =
    "sandbox allow-scripts; default-src 'none'; script-src 'unsafe-inline' 'unsafe-eval'; "
    "worker-src blob:";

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

/// Compares weakly (RFC 9110, section 8.8.3.2), because a proxy that compresses weakens the tag.
bool is_tag_listed(const HttpRequest& request, std::string_view name, std::string_view entity_tag) {
  return std::ranges::any_of(request.headers, [&](const HttpHeader& header) {
    return equals_ignoring_case(header.name, name) &&
           (header.value == "*" || header.value.find(entity_tag) != std::string::npos);
  });
}

/// Sending the plain file is always correct, so any weight counts as a refusal.
bool accepts_gzip(const HttpRequest& request) {
  const std::string_view codings = find_header(request.headers, "Accept-Encoding").value_or("");
  return codings.find("gzip") != std::string_view::npos &&
         codings.find(';') == std::string_view::npos;
}

/// Reads `content` in parts, so that a slow client holds no copy of it.
BodyReader make_reader(ByteView content) {
  constexpr size_t kPartBytes = 32 << 10;
  return [unread = std::make_shared<ByteView>(content)](const auto& callback) {
    const ByteView part = unread->substr(0, kPartBytes);
    unread->remove_prefix(part.size());
    callback(Bytes(part));
  };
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
  auto file = files.find(path);
  if (file == files.end() &&
      find_header(request.headers, "Accept").value_or("").starts_with("text/html")) {
    return {.status = 404,
            .headers = {{"Content-Type", "text/plain; charset=utf-8"}},
            .body = "This page does not exist. Check that you copied all of your link.\n"};
  }
  if (file == files.end()) {
    return make_error_response({ErrorCode::kNotFound, fmt::format("path={} does not exist", path)});
  }
  const auto compressed_file = files.find(fmt::format("{}.gz", path));
  const bool is_compressed = compressed_file != files.end() && accepts_gzip(request);
  file = is_compressed ? compressed_file : file;
  const std::string entity_tag = fmt::format("\"{:016x}\"", hash_bytes(file->second));
  const bool is_cached = is_tag_listed(request, "If-None-Match", entity_tag);
  if (find_header(request.headers, "If-Match") &&
      (!is_tag_listed(request, "If-Match", entity_tag) ||
       find_header(request.headers, "If-Match") == "W/" + entity_tag)) {
    return {.status = 412};
  }
  // A page loads the frame for each run, also while this gateway is down. Its URL is unique to the
  // page, so a cached copy outlives no reload.
  const bool is_immutable = path == kProgramFramePath && request.find_query_parameter("page");
  HttpResponse response{
      .status = is_cached ? 304U : 200U,
      .headers = {{"Content-Type", get_content_type(path)},
                  {"Content-Security-Policy",
                   path == kProgramFramePath ? kProgramFramePolicy : kContentSecurityPolicy},
                  {"Cache-Control", is_immutable ? "private, max-age=86400" : "no-cache"},
                  {"ETag", entity_tag},
                  {"Content-Length", std::to_string(file->second.size())}},
      .read_body = is_cached ? BodyReader() : make_reader(file->second)};
  if (compressed_file != files.end()) {
    response.headers.push_back({"Vary", "Accept-Encoding"});
  }
  if (is_compressed) {
    response.headers.push_back({"Content-Encoding", "gzip"});
  }
  return response;
}

}  // namespace tickarena
