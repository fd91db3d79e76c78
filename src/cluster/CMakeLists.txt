tickarena_add_library(cluster tickarena::auth tickarena::net)
