tickarena_add_library(gateway tickarena::auth tickarena::cluster tickarena::protocol tickarena::scene
                      nlohmann_json::nlohmann_json)
