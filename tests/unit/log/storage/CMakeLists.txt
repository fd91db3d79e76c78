tickarena_add_test(storage tickarena::storage tickarena::support)
