tickarena_add_test(experiment tickarena::cli tickarena::world_support)
target_compile_definitions(experiment_test
                           PRIVATE FILE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/files")
