tickarena_add_library(local_cluster tickarena::api_client tickarena::auth tickarena::config)
