tickarena_add_library(binding tickarena::client tickarena::world)

# The native library that the Python package contains.
add_library(tickarena_python MODULE binding.cpp replay_binding.cpp)
target_link_libraries(tickarena_python PRIVATE tickarena::binding)
target_link_options(tickarena_python PRIVATE LINKER:--exclude-libs,ALL,--as-needed)
set_target_properties(tickarena_python PROPERTIES CXX_VISIBILITY_PRESET hidden
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
