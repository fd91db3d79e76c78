tickarena_add_test(cluster_process tickarena::bench tickarena::local_cluster tickarena::native_client
                   tickarena::experiment tickarena::scene tickarena::world)
add_dependencies(cluster_process_test tickarena tickarena-bench)
target_compile_definitions(cluster_process_test
                           PRIVATE RELEASE_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/releases")

add_executable(tickarena-release-node release_node/main.cpp)
target_link_libraries(tickarena-release-node PRIVATE tickarena::cli tickarena::support)
add_dependencies(cluster_process_test tickarena-release-node)
