tickarena_add_test(view tickarena::support tickarena::view)
