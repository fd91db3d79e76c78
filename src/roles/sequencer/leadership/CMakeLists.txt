# A leader's work for live arenas: sessions, ticks, checkpoints and replicas.
tickarena_add_library(sequencer_leadership tickarena::sequencer_state tickarena::directory)
