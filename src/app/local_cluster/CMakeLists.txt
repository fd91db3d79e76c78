tickarena_add_library(local_cluster tickarena::cluster tickarena::migration tickarena::native_client)
