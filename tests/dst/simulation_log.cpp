#include "dst/simulation_log.hpp"

#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

namespace tickarena::dst {
namespace {

class SimulationFlag final : public spdlog::custom_flag_formatter {
 public:
  explicit SimulationFlag(const Simulation& simulation) : simulation_(simulation) {}

  void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    const SimulatedMachine* machine = simulation_.get_active_machine();
    fmt::format_to(std::back_inserter(output), "{:9.1f} {:12}",
                   to_milliseconds(simulation_.get_time().time_since_epoch()),
                   machine == nullptr ? "" : machine->get_host());
  }

  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<SimulationFlag>(simulation_);
  }

 private:
  const Simulation& simulation_;
};

}  // namespace

SimulationLog::SimulationLog(const Simulation& simulation) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<SimulationFlag>('*', simulation).set_pattern("%* %v");
  spdlog::set_formatter(std::move(formatter));
}

SimulationLog::~SimulationLog() {
  spdlog::set_pattern("%+");
}

}  // namespace tickarena::dst
