tickarena_add_library(controller tickarena::cluster tickarena::consensus)
