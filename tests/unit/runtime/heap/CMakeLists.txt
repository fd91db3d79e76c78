tickarena_add_test(heap tickarena::heap PkgConfig::jemalloc)
