# The path of commands from a client connection to a leader, for gateways and routers.
tickarena_add_library(relay tickarena::cluster tickarena::protocol tickarena::formats)
