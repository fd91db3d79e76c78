tickarena_add_library(compression tickarena::base)
target_link_libraries(tickarena_compression PRIVATE PkgConfig::zstd)
