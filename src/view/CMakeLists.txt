tickarena_add_library(view tickarena::base)
