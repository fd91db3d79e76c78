tickarena_add_library(sequencer tickarena::cluster tickarena::consensus tickarena::backfill
                      tickarena::records Boost::headers)
