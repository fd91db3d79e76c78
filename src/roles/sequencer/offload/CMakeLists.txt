# A leader's work for the object store: uploads, recalls and deletions.
tickarena_add_library(sequencer_offload tickarena::sequencer_leadership)
