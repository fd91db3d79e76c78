tickarena_add_library(monitoring tickarena::cluster tickarena::config)
target_link_libraries(tickarena_monitoring PRIVATE tickarena::runtime prometheus-cpp::core)
