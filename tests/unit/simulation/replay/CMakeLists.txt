tickarena_add_test(replay tickarena::world_support)
target_compile_definitions(replay_test
                           PRIVATE RECORDING_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/recordings")
