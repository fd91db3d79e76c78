tickarena_add_library(simulator tickarena::cluster)
