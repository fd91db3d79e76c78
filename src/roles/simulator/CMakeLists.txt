tickarena_add_library(simulator tickarena::cluster tickarena::protocol tickarena::replay
                      tickarena::sensor tickarena::world)
target_link_libraries(tickarena_simulator PRIVATE Boost::headers spdlog::spdlog)
