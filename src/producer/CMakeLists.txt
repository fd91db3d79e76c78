# A world with its frame encoder, for replicas and for the SDKs' replays.
tickarena_add_library(producer tickarena::view tickarena::world)
