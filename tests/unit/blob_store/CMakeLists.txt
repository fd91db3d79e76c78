tickarena_add_test(blob_store tickarena::storage tickarena::support)
