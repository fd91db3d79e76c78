tickarena_add_library(gateway_jobs tickarena::directory tickarena::experiment)
