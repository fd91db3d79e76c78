tickarena_add_library(simulator tickarena::cluster tickarena::protocol tickarena::replay
                      tickarena::producer)
target_link_libraries(tickarena_simulator PRIVATE Boost::headers tickarena::compression spdlog::spdlog)
