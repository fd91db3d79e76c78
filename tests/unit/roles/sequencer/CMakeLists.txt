tickarena_add_test(sequencer tickarena::sequencer tickarena::controller tickarena::support)
