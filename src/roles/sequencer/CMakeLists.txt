tickarena_add_library(sequencer tickarena::cluster tickarena::consensus tickarena::storage
                      tickarena::records Boost::headers)
