# A partition's blobs and snapshots on the local disk.
tickarena_add_library(sequencer_storage tickarena::consensus tickarena::backfill tickarena::records
                      Boost::headers)
