tickarena_add_library(native_client tickarena::auth tickarena::client tickarena::net
                      nlohmann_json::nlohmann_json)
