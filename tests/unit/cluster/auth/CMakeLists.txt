tickarena_add_test(auth tickarena::auth PkgConfig::jwt)
