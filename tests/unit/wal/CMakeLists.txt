tickarena_add_test(wal tickarena::storage tickarena::support)
