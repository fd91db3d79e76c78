#include "history/backup/backup_manifest.hpp"

#include <nlohmann/json.hpp>

#include "base/hash.hpp"

namespace tickarena {
namespace {

using nlohmann::json;

std::string compute_checksum(json document) {
  document.erase("checksum");
  return fmt::format("{:016x}", hash_bytes(document.dump()));
}

Bytes encode_document(json document, const RevocationTimes& revocations) {
  json& list = document["revocations"] = json::array();
  for (const auto& [subject, unix_s] : revocations) {
    list.push_back({{"subject", subject}, {"revoked_at", unix_s}});
  }
  document["checksum"] = compute_checksum(document);
  return document.dump() + "\n";
}

Result<BackupManifest> decode_document(ByteView text, bool has_checksum) {
  try {
    const json document = json::parse(text);
    if (has_checksum && document.at("checksum") != compute_checksum(document)) {
      return make_error(ErrorCode::kCorruptData, "wrong checksum");
    }
    BackupManifest manifest;
    document.value("revisions", json::object()).get_to(manifest.revisions);
    manifest.served_generation = document.value("served_generation", uint64_t{0});
    manifest.is_export = document.value("is_export", false);
    for (const json& revocation : document.at("revocations")) {
      manifest.revocations.emplace(revocation.at("subject").get<std::string>(),
                                   revocation.at("revoked_at").get<int64_t>());
    }
    return manifest;
  } catch (const json::exception&) {
    return make_error(ErrorCode::kCorruptData, "truncated or damaged JSON");
  }
}

}  // namespace

void merge_revocations(const RevocationTimes& source, RevocationTimes& destination) {
  for (const auto& [subject, unix_s] : source) {
    int64_t& time = destination[subject];
    time = std::max(time, unix_s);
  }
}

Bytes encode_manifest(const BackupManifest& manifest) {
  return encode_document({{"revisions", manifest.revisions},
                          {"served_generation", manifest.served_generation},
                          {"is_export", manifest.is_export}},
                         manifest.revocations);
}

Result<BackupManifest> decode_manifest(ByteView text) {
  return decode_document(text, /*has_checksum=*/true);
}

Bytes encode_revocations(const RevocationTimes& revocations) {
  return encode_document(json::object(), revocations);
}

Result<RevocationTimes> decode_revocations(ByteView text, bool has_checksum) {
  return decode_document(text, has_checksum).map([](BackupManifest manifest) {
    return std::move(manifest.revocations);
  });
}

}  // namespace tickarena
