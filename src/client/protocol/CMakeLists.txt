tickarena_add_library(protocol tickarena::base)
