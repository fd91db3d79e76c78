tickarena_add_library(bench tickarena::cluster tickarena::local_cluster tickarena::native_client tickarena::replay
                      nlohmann_json::nlohmann_json)
