tickarena_add_library(sequencer_bench tickarena::bench tickarena::controller tickarena::runtime
                      tickarena::sequencer)
