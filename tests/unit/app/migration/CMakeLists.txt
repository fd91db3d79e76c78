tickarena_add_test(migration tickarena::migration tickarena::support)
set(consensus_directory ${PROJECT_SOURCE_DIR}/tests/unit/log/consensus)
target_sources(migration_test PRIVATE ${consensus_directory}/log_checker.cpp
                                      ${consensus_directory}/log_cluster.cpp)
target_include_directories(migration_test PRIVATE ${consensus_directory})
