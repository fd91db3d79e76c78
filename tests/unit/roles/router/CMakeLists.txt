tickarena_add_test(router tickarena::router tickarena::support)
