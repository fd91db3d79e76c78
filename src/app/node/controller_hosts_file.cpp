#include "app/node/controller_hosts_file.hpp"

#include <spdlog/spdlog.h>

#include "cluster/message_file.hpp"
#include "log/storage/whole_file.hpp"

namespace tickarena {
namespace {

Result<void> write_list(FileSystem& file_system, const pb::ControllerHosts& list) {
  TICKARENA_RETURN_IF_ERROR(
      replace_file(file_system, kControllerHostsPath, encode_message_file(list)));
  return file_system.sync_directory("");
}

}  // namespace

ControllerHostsFile::ControllerHostsFile(Environment& environment, ClusterClient& cluster)
    : environment_(environment), cluster_(cluster) {
  if (const Result<pb::ControllerHosts> list =
          read_file(environment.get_file_system(), kControllerHostsPath)
              .and_then(decode_message_file<pb::ControllerHosts>)) {
    cluster.adopt_controller_hosts(*list);
    stored_list_ = cluster.get_controller_hosts().get_list();
  } else if (list.error().code != ErrorCode::kNotFound) {
    spdlog::warn("cannot read {}: {}; peers supply what it held", kControllerHostsPath,
                 list.error().message);
  }
  cluster.add_observer(*this);
}

bool ControllerHostsFile::is_outdated() const {
  const ControllerHostList& hosts = cluster_.get_controller_hosts();
  return hosts.is_committed() && is_newer_list(hosts.get_list(), stored_list_);
}

void ControllerHostsFile::write_if_outdated() {
  if (!is_outdated() || std::exchange(is_writing_, true)) {
    return;
  }
  const pb::ControllerHosts list = cluster_.get_controller_hosts().get_list();
  const auto result = std::make_shared<Result<void>>();
  environment_.run_task(
      TaskQueue::kDisk, environment_.get_time(),
      [result, list, &file_system = environment_.get_file_system()] {
        *result = write_list(file_system, list);
      },
      [this, result, list] {
        is_writing_ = false;
        if (*result) {
          stored_list_ = list;
          write_if_outdated();
        } else {
          spdlog::error("cannot write {}: {}", kControllerHostsPath, result->error().message);
        }
      });
}

void ControllerHostsFile::add_load(pb::NodeReport& report) {
  write_if_outdated();
  if (is_outdated() && report.load().problem().empty()) {
    report.mutable_load()->set_problem("the controller's hosts are not stored yet");
  }
}

}  // namespace tickarena
