#include "app/node/version_file.hpp"

#include <spdlog/spdlog.h>

#include <charconv>

#include "log/storage/whole_file.hpp"

namespace tickarena {
namespace {

constexpr const char* kVersionPath = "cluster_version";

/// Release 0.4.0 reads kVersionPath only as a bare number, which one flipped bit turns into
/// another. So the name of an empty file confirms it.
std::string get_confirmation_path(ClusterVersion version) {
  return fmt::format("{}.{}", kVersionPath, version);
}

Result<void> write_version(FileSystem& file_system, ClusterVersion version) {
  TICKARENA_RETURN_IF_ERROR(replace_file(file_system, get_confirmation_path(version), ""));
  TICKARENA_RETURN_IF_ERROR(replace_file(file_system, kVersionPath, fmt::format("{}\n", version)));
  return file_system.sync_directory("");
}

}  // namespace

Result<ClusterVersion> VersionFile::read_version(FileSystem& file_system, const Release& release) {
  const Result<Bytes> text = read_file(file_system, kVersionPath);
  if (!text && text.error().code == ErrorCode::kNotFound) {
    return kFirstClusterVersion;
  }
  ClusterVersion version = 0;
  if (text) {
    std::from_chars(text->data(), text->data() + text->size(), version);
  }
  if (!file_system.open_file(get_confirmation_path(version), OpenMode::kExisting)) {
    spdlog::warn("the file {} is damaged; peers supply what it held", kVersionPath);
    return kFirstClusterVersion;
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
