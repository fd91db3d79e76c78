tickarena_add_test(runtime tickarena::runtime tickarena::net tickarena::support)
