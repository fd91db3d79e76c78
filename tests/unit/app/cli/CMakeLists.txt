tickarena_add_test(cli tickarena::cli)
