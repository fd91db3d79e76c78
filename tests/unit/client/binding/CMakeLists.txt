tickarena_add_test(binding tickarena::binding tickarena::proto tickarena::scene)
