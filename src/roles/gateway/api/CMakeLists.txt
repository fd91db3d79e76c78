tickarena_add_library(gateway_api tickarena::gateway_jobs tickarena::scene)
