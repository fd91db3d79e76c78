tickarena_add_test(protocol tickarena::protocol)
