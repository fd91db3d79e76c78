tickarena_add_test(node tickarena::dst)
