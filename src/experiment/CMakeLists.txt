tickarena_add_library(experiment tickarena::replay tickarena::sequencer)
