# The replicated state of a partition, which every member computes from the log.
tickarena_add_library(sequencer_state tickarena::sequencer_storage)
