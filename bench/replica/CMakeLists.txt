tickarena_add_library(replica_bench tickarena::bench tickarena::base tickarena::heap tickarena::scene
                      tickarena::simulator)
