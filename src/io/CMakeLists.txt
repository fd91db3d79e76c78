tickarena_add_library(io tickarena::base spdlog::spdlog)
