#include "dst/program_writer.hpp"

#include <nlohmann/json.hpp>

#include "base/coverage.hpp"

namespace tickarena::dst {

ProgramWriter::ProgramWriter(Harness& harness, ArenaId arena_id, const std::string& subject)
    : harness_(harness),
      client_(harness, "program-writer", harness.cluster.get_client_urls(NodeRole::kGateway),
              subject),
      path_(fmt::format("/v1/arenas/{}/programs", arena_id)) {}

void ProgramWriter::advance() {
  if (!is_sending_ || expects_data_loss_ || harness_.random.draw_below(60) != 0) {
    return;
  }
  for (int64_t count = harness_.random.draw_between(1, 2); count > 0; --count) {
    save_program();
  }
  client_.send_request("GET", path_ + "/1", {},
                       [this, version = get_known_version()](const Result<Bytes>& response) {
                         if (response) {
                           check_read(*response, version);
                         }
                       });
}

void ProgramWriter::save_program() {
  const uint32_t base_version = get_known_version();
  const std::string source = fmt::format("save {}", ++save_count_);
  const nlohmann::json body =
      base_version == 0 ? nlohmann::json{{"name", "a"}, {"language", "python"}, {"source", source}}
                        : nlohmann::json{{"base_version", base_version}, {"source", source}};
  client_.send_request("POST", base_version == 0 ? path_ : path_ + "/1", body.dump(),
                       [=, this](const Result<Bytes>& response) {
                         if (response) {
                           const uint32_t version = nlohmann::json::parse(*response).at("version");
                           record_version(version, source);
                           if (version != base_version + 1) {
                             report_violation(fmt::format("version {} replaced more than {}",
                                                          version, base_version));
                           }
                         } else if (response.error().code == ErrorCode::kConflict) {
                           record_coverage("dst.program_conflict");
                         }
                       });
}

void ProgramWriter::check_read(const Bytes& body, uint32_t known_version) {
  const auto program = nlohmann::json::parse(body);
  const uint32_t version = program.at("version");
  record_version(version, program.at("source"));
  if (version < known_version) {
    report_violation(fmt::format("read version {} after version {}", version, known_version));
  }
}

void ProgramWriter::check_final_version() {
  const uint32_t version = get_known_version();
  if (version == 0 || expects_data_loss_) {
    return;
  }
  const Result<Bytes> body = client_.call_api("GET", path_ + "/1");
  body ? check_read(*body, version) : report_violation(body.error().message);
}

void ProgramWriter::record_version(uint32_t version, const std::string& source) {
  if (const std::string& known = sources_.try_emplace(version, source).first->second;
      known != source) {
    report_violation(fmt::format("version {} is \"{}\" and \"{}\"", version, known, source));
  }
}

uint32_t ProgramWriter::get_known_version() const {
  return sources_.empty() ? 0 : sources_.rbegin()->first;
}

void ProgramWriter::report_violation(const std::string& description) {
  if (!expects_data_loss_) {
    harness_.violations.push_back({"programs", description});
  }
}

}  // namespace tickarena::dst
