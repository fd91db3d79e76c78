tickarena_add_library(determinism tickarena::world)

# `run` builds main.cpp for every platform; this target checks the build's own compiler and flags.
add_executable(physics_determinism main.cpp)
target_link_libraries(physics_determinism PRIVATE tickarena::determinism)
add_test(NAME physics_determinism COMMAND physics_determinism verify)
