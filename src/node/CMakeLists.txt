tickarena_add_library(node tickarena::config tickarena::cluster)
