tickarena_add_library(io tickarena::base tickarena::metrics spdlog::spdlog)
