tickarena_add_test(controller tickarena::controller tickarena::sequencer tickarena::support)
