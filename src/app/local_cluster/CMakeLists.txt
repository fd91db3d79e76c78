tickarena_add_library(local_cluster tickarena::auth tickarena::native_client)
