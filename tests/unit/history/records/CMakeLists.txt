tickarena_add_test(records tickarena::records)
