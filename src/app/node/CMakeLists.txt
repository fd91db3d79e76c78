tickarena_add_library(node tickarena::controller tickarena::gateway
                      tickarena::monitoring tickarena::router tickarena::sequencer
                      tickarena::simulator)
