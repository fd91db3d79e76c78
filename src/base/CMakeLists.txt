tickarena_add_library(base fmt::fmt spdlog::spdlog tomlplusplus::tomlplusplus)
target_link_libraries(tickarena_base PRIVATE PkgConfig::zstd)
