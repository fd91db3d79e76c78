tickarena_add_test(scene tickarena::world_support)
