tickarena_add_test(relay tickarena::relay tickarena::support)
