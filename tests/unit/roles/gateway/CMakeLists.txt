tickarena_add_test(gateway tickarena::gateway tickarena::support)
