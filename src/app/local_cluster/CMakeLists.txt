tickarena_add_library(local_cluster tickarena::auth tickarena::migration tickarena::native_client)
