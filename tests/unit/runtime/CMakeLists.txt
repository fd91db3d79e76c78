tickarena_add_test(runtime tickarena::runtime tickarena::support)
