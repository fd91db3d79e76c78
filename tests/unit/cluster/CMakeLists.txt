tickarena_add_test(cluster tickarena::cluster tickarena::support)
