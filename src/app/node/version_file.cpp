#include "app/node/version_file.hpp"

#include <spdlog/spdlog.h>

#include <charconv>

namespace tickarena {
namespace {

constexpr const char* kVersionPath = "cluster_version";
constexpr const char* kTemporaryVersionPath = "cluster_version.tmp";

Result<void> write_version(FileSystem& file_system, ClusterVersion version) {
  const auto file = file_system.open_file(kTemporaryVersionPath, OpenMode::kCreate);
  TICKARENA_RETURN_IF_ERROR(file);
  TICKARENA_RETURN_IF_ERROR((*file)->write(0, fmt::format("{}\n", version)));
  TICKARENA_RETURN_IF_ERROR((*file)->sync());
  TICKARENA_RETURN_IF_ERROR(file_system.rename_file(kTemporaryVersionPath, kVersionPath));
  return file_system.sync_directory("");
}

}  // namespace

Result<ClusterVersion> VersionFile::read_version(FileSystem& file_system, const Release& release) {
  const auto file = file_system.open_file(kVersionPath, OpenMode::kExisting);
  if (!file && file.error().code == ErrorCode::kNotFound) {
    return kFirstClusterVersion;
  }
  TICKARENA_RETURN_IF_ERROR(file);
  const Result<Bytes> text = (*file)->read(0, 16);
  TICKARENA_RETURN_IF_ERROR(text);
  ClusterVersion version = 0;
  std::from_chars(text->data(), text->data() + text->size(), version);
  if (version < kFirstClusterVersion || *text != fmt::format("{}\n", version)) {
    return make_error(ErrorCode::kCorruptData,
                      "the file {} in node.data_directory is damaged; delete it, and start the "
                      "release that the other nodes run",
                      kVersionPath);
  }
  if (version > release.get_newest_version()) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "node.data_directory has cluster_version={}, and this release supports up to "
                      "{}; a finalized upgrade cannot be rolled back",
                      version, release.get_newest_version());
  }
  return version;
}

VersionFile::VersionFile(Environment& environment, ClusterClient& cluster,
                         ClusterVersion stored_version)
    : environment_(environment), cluster_(cluster), stored_version_(stored_version) {
  cluster.raise_version(stored_version);
  cluster.add_observer(*this);
}

void VersionFile::on_map_changed() {
  const ClusterVersion version = cluster_.get_version();
  if (version <= stored_version_ || std::exchange(is_writing_, true)) {
    return;
  }
  const auto result = std::make_shared<Result<void>>();
  environment_.run_task(
      TaskQueue::kDisk, environment_.get_time(),
      [result, version, &file_system = environment_.get_file_system()] {
        *result = write_version(file_system, version);
      },
      [this, result, version] {
        is_writing_ = false;
        if (*result) {
          stored_version_ = version;
        } else {
          spdlog::error("cannot store cluster_version={}: {}", version, result->error().message);
        }
      });
}

void VersionFile::add_load(pb::NodeReport& report) {
  if (stored_version_ < cluster_.get_version() && report.load().problem().empty()) {
    report.mutable_load()->set_problem(
        fmt::format("cluster_version={} is not stored yet", cluster_.get_version()));
  }
}

}  // namespace tickarena
