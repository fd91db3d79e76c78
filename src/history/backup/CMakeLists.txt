tickarena_add_library(backup tickarena::native_client tickarena::records tickarena::storage)
