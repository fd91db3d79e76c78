tickarena_add_library(gateway tickarena::auth tickarena::cluster tickarena::protocol tickarena::scene
                      tickarena::experiment nlohmann_json::nlohmann_json)
