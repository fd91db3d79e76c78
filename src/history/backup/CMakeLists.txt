tickarena_add_library(backup tickarena::auth tickarena::native_client tickarena::records
                      tickarena::storage)
