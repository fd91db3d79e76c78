tickarena_add_library(api_client tickarena::runtime tickarena::net nlohmann_json::nlohmann_json)
