tickarena_add_library(consensus tickarena::storage tickarena::net)
