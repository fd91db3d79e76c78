tickarena_add_test(monitoring tickarena::monitoring)
