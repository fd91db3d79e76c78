tickarena_add_test(gateway tickarena::gateway tickarena::support tickarena::world_support)
