tickarena_add_library(monitoring tickarena::cluster)
target_link_libraries(tickarena_monitoring PRIVATE tickarena::runtime prometheus-cpp::core)
