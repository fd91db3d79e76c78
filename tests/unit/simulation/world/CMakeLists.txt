tickarena_add_test(world tickarena::world_support)
