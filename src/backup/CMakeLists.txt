tickarena_add_library(backup tickarena::api_client tickarena::compression tickarena::records
                      tickarena::storage)
