tickarena_add_library(heap PkgConfig::jemalloc Threads::Threads)
