tickarena_add_library(client tickarena::protocol tickarena::view)
