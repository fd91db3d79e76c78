tickarena_add_library(replica_bench tickarena::bench tickarena::compression tickarena::heap tickarena::scene
                      tickarena::simulator)
