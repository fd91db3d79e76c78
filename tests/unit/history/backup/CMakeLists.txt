tickarena_add_test(backup tickarena::backup)
