tickarena_add_test(base tickarena::base)
