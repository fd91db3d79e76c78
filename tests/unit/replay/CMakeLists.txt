tickarena_add_test(replay tickarena::world_support)
