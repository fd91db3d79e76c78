tickarena_add_library(native_client tickarena::client tickarena::cluster tickarena::runtime
                      tickarena::formats)
