tickarena_add_library(gateway_relay tickarena::cluster tickarena::protocol tickarena::formats)
