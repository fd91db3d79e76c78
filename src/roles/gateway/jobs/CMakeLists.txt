tickarena_add_library(gateway_jobs tickarena::cluster tickarena::experiment)
