tickarena_add_library(binding tickarena::client tickarena::scene tickarena::sensor tickarena::world)

# The native library that the Python package contains.
add_library(tickarena_python MODULE binding.cpp replay_binding.cpp simulation_binding.cpp
            ../python/tls_binding.cpp)
# The runtime's single object would add all of its code, and spdlog, to the package.
foreach(name cipher_context task_pool tls tls_record_layer tls_traffic_key)
  target_sources(tickarena_python PRIVATE ${PROJECT_SOURCE_DIR}/src/runtime/${name}.cpp)
endforeach()
target_link_libraries(tickarena_python PRIVATE tickarena::binding tickarena::runtime)
target_link_options(tickarena_python PRIVATE LINKER:--exclude-libs,ALL,--as-needed)
set_target_properties(tickarena_python PROPERTIES CXX_VISIBILITY_PRESET hidden
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
