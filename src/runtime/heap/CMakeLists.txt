tickarena_add_library(heap PkgConfig::jemalloc Threads::Threads)
target_compile_definitions(tickarena_heap PRIVATE TICKARENA_IS_SANITIZED=$<CONFIG:Sanitize,Thread>)
