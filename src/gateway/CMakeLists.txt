tickarena_add_library(gateway tickarena::auth tickarena::cluster nlohmann_json::nlohmann_json)
