tickarena_add_test(net tickarena::net tickarena::support)
