tickarena_add_subdirectories(*)

add_executable(tickarena-bench main.cpp)
target_link_libraries(tickarena-bench PRIVATE tickarena::bench tickarena::physics_bench
                                              tickarena::replica_bench tickarena::heap CLI11::CLI11)
# `run` starts the nodes from the `tickarena` binary in its own directory.
add_dependencies(tickarena-bench tickarena)
