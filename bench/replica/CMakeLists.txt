tickarena_add_library(replica_bench tickarena::compression tickarena::scene tickarena::simulator)
