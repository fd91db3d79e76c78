tickarena_add_library(replay_binding tickarena::binding tickarena::producer)

# The native library that the Python package contains.
add_library(tickarena_python MODULE ../binding/binding.cpp replay_binding.cpp)
target_link_libraries(tickarena_python PRIVATE tickarena::replay_binding)
target_link_options(tickarena_python PRIVATE LINKER:--exclude-libs,ALL,--as-needed)
set_target_properties(tickarena_python PROPERTIES CXX_VISIBILITY_PRESET hidden
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
