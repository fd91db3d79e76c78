tickarena_add_library(world_support tickarena::scene tickarena::simulator)
