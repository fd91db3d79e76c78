tickarena_add_library(replay_binding tickarena::binding tickarena::simulator)
