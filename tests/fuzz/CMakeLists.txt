tickarena_add_library(fuzz tickarena::dst tickarena::binding tickarena::runtime
                      tickarena::support tickarena::world_support)

# Other builds compile main.cpp only for the linter: they have no libFuzzer to link it with.
add_library(fuzz_main OBJECT main.cpp)
target_link_libraries(fuzz_main PUBLIC tickarena::fuzz)
if(CMAKE_BUILD_TYPE STREQUAL "Fuzz")
  add_executable(tickarena-fuzz)
  target_link_libraries(tickarena-fuzz PRIVATE fuzz_main)
  target_link_options(tickarena-fuzz PRIVATE -fsanitize=fuzzer)
  target_compile_definitions(tickarena_frozen PRIVATE TICKARENA_PHYSICS_CHECKED)
  target_compile_definitions(tickarena_physics PRIVATE TICKARENA_PHYSICS_CHECKED)
endif()
