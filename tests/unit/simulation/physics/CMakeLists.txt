tickarena_add_test(physics tickarena::physics tickarena::determinism)
target_compile_definitions(
  physics_test PRIVATE TICKARENA_PHYSICS_RECORDING="${CMAKE_CURRENT_SOURCE_DIR}/engine_v1.checkpoint")
