tickarena_add_library(world_support tickarena::determinism tickarena::scene tickarena::simulator)
