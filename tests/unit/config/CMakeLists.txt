tickarena_add_test(config tickarena::config)
