tickarena_add_library(frozen tickarena::base)
file(GLOB world_sources CONFIGURE_DEPENDS formats/*.cpp world/*.cpp)
file(GLOB physics_sources CONFIGURE_DEPENDS physics/*.cpp)
target_sources(tickarena_frozen PRIVATE ${world_sources} ${physics_sources})
# These select an instruction set, so they must not share a compilation.
set_source_files_properties(${physics_sources} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
target_link_libraries(tickarena_frozen PRIVATE hwy::hwy)
# With this check, GCC takes over nine minutes for the inlined kernels instead of one.
target_compile_options(tickarena_frozen PRIVATE
                       $<$<CONFIG:Sanitize>:-fno-sanitize-address-use-after-scope>)

add_test(NAME frozen_digests COMMAND sha256sum --check --quiet SHA256SUMS
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
