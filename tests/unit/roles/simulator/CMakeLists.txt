tickarena_add_test(simulator tickarena::support tickarena::world_support)
