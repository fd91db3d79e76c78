tickarena_add_test(client tickarena::client)
