tickarena_add_library(storage tickarena::net)
