tickarena_add_test(backfill tickarena::backfill tickarena::support)
