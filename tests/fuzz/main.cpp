// The entry points of libFuzzer, which ignores the options below because they start with "--".
//
//   tickarena-fuzz --list
//   tickarena-fuzz --target=NAME --write-seeds=DIRECTORY
//   tickarena-fuzz --target=NAME [libFuzzer options] [corpus directories or input files]
#include <google/protobuf/stubs/logging.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <optional>
#include <span>

#include "base/random.hpp"
#include "fuzz/fuzz_target.hpp"

namespace tickarena::fuzz {
namespace {

FuzzTarget selected_target;
uint64_t accepted_input_count = 0;

std::vector<FuzzTarget> get_targets() {
  std::vector<FuzzTarget> targets = {get_cluster_target()};
  for (const auto& group :
       {get_message_targets(), get_stream_targets(), get_text_targets(), get_tls_targets(),
        get_world_targets(), get_view_targets(), get_storage_targets()}) {
    targets.insert(targets.end(), group.begin(), group.end());
  }
  return targets;
}

std::optional<std::string_view> find_option(std::span<char*> arguments, std::string_view prefix) {
  for (const std::string_view argument : arguments) {
    if (argument.starts_with(prefix)) {
      return argument.substr(prefix.size());
    }
  }
  return std::nullopt;
}

/// A refused seed means that the target no longer reaches past the checks of its parser.
void write_seeds(std::string_view output_directory) {
  size_t index = 0;
  for (const Bytes& seed : selected_target.make_seeds()) {
    const std::string path = fmt::format("{}/seed-{}", output_directory, index++);
    TICKARENA_ASSERT((std::ofstream(path, std::ios::binary) << seed).good());
    if (!selected_target.run_input(seed)) {
      fail_assertion(__FILE__, __LINE__, fmt::format("the parser accepts {}", path));
    }
  }
}

void handle_options(std::span<char*> arguments) {
  const std::vector<FuzzTarget> targets = get_targets();
  if (find_option(arguments, "--list")) {
    for (const FuzzTarget& target : targets) {
      fmt::print("{}\n", target.name);
    }
    std::exit(0);
  }
  const std::string_view name = find_option(arguments, "--target=").value_or("");
  const auto target =
      std::find_if(targets.begin(), targets.end(),
                   [&](const FuzzTarget& candidate) { return candidate.name == name; });
  if (target == targets.end()) {
    fmt::print(stderr, "--target='{}' is unknown; --list prints the targets\n", name);
    std::exit(2);
  }
  selected_target = *target;
  if (const auto output_directory = find_option(arguments, "--write-seeds=")) {
    write_seeds(*output_directory);
    std::exit(0);
  }
  std::atexit([] { fmt::print(stderr, "stat::accepted_inputs: {}\n", accepted_input_count); });
}

}  // namespace
}  // namespace tickarena::fuzz

extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** arguments) {
  spdlog::set_level(spdlog::level::off);
  google::protobuf::SetLogHandler(nullptr);
  tickarena::fuzz::handle_options({*arguments, static_cast<size_t>(*argument_count)});
  return 0;
}

extern "C" size_t LLVMFuzzerMutate(uint8_t* data, size_t size, size_t size_max);

/// One mutation in four writes an integer near a limit of its type, which libFuzzer rarely does.
extern "C" size_t LLVMFuzzerCustomMutator(uint8_t* data, size_t size, size_t size_max,
                                          unsigned seed) {
  tickarena::Random random(seed);
  const size_t byte_count = size_t{1} << random.draw_below(4);
  if (size < byte_count || random.draw_below(4) != 0) {
    return LLVMFuzzerMutate(data, size, size_max);
  }
  const uint64_t limit = random.draw_below(2) << (8 * byte_count - 1);
  const uint64_t value = limit + random.draw_below(4) - 2;
  std::memcpy(data + random.draw_below(size - byte_count + 1), &value, byte_count);
  return size;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tickarena::fuzz;
  accepted_input_count += selected_target.run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
