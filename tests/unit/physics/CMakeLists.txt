tickarena_add_test(physics tickarena::physics tickarena::determinism)
