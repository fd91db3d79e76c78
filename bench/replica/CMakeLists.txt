tickarena_add_library(replica_bench tickarena::scene tickarena::simulator)
