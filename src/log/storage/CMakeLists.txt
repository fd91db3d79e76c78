tickarena_add_library(storage tickarena::base)
