tickarena_add_library(physics_bench tickarena::simulator nlohmann_json::nlohmann_json)
