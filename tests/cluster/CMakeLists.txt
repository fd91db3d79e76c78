tickarena_add_test(cluster_process tickarena::bench tickarena::local_cluster tickarena::native_client
                   tickarena::experiment tickarena::scene tickarena::world)
add_dependencies(cluster_process_test tickarena tickarena-bench)
target_compile_definitions(cluster_process_test
                           PRIVATE RELEASE_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/releases")
