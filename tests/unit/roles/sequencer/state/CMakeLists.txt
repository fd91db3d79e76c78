tickarena_add_test(sequencer_state tickarena::sequencer_state tickarena::support)
