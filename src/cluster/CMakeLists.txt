tickarena_add_library(cluster tickarena::net)
