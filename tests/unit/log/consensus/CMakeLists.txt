tickarena_add_test(consensus tickarena::consensus tickarena::support)
