tickarena_add_test(native_client tickarena::native_client tickarena::support)
