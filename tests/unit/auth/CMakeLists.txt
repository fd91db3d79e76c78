tickarena_add_test(auth tickarena::auth)
