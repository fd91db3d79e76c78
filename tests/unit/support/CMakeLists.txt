tickarena_add_test(support tickarena::support)
