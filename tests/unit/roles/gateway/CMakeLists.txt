tickarena_add_test(gateway tickarena::gateway tickarena::sequencer_state
                   tickarena::support tickarena::world_support)
