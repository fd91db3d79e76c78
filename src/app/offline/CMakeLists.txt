# Reads the partitions of a stopped sequencer.
tickarena_add_library(offline tickarena::sequencer_state tickarena::backup)
