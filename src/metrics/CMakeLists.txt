tickarena_add_library(metrics tickarena::base)
