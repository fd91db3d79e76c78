tickarena_add_library(native_client tickarena::client tickarena::net tickarena::runtime
                      tickarena::formats)
