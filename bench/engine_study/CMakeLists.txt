add_executable(step_benchmark EXCLUDE_FROM_ALL step_benchmark.cpp)
target_link_libraries(step_benchmark PRIVATE tickarena::physics_bench)

add_executable(invariant_sweep EXCLUDE_FROM_ALL invariant_sweep.cpp)
target_link_libraries(invariant_sweep PRIVATE tickarena::physics)

add_executable(closed_forms EXCLUDE_FROM_ALL closed_forms.cpp)
target_include_directories(closed_forms PRIVATE ${PROJECT_SOURCE_DIR}/tests/unit/simulation/physics)
target_link_libraries(closed_forms PRIVATE tickarena::physics GTest::gtest)
