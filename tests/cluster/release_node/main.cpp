// Runs a node of make_test_release(): tickarena-release-node older|newer node --config FILE

#include <span>

#include "app/cli/node_command.hpp"
#include "support/test_releases.hpp"

int main(int argument_count, char** argument_values) {
  const std::span<char*> arguments(argument_values, argument_count);
  if (arguments.size() != 5) {
    return 2;
  }
  const auto result = tickarena::cli::run_node(
      arguments[4], tickarena::make_test_release(std::string_view(arguments[1]) == "newer"));
  if (!result) {
    fmt::print(stderr, "{}\n", result.error().message);
  }
  return result ? 0 : 1;
}
