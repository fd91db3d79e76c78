tickarena_add_test(bench tickarena::bench tickarena::scene)
target_compile_definitions(
  bench_test PRIVATE TICKARENA_WORKLOAD_DIRECTORY="${PROJECT_SOURCE_DIR}/bench/workloads")
