tickarena_add_library(physics tickarena::formats)
target_link_libraries(tickarena_physics PRIVATE hwy::hwy)
# Shortens a replica's tick by 2 to 5% (journal/simulator-cost.md).
target_compile_options(tickarena_physics PRIVATE $<$<CONFIG:Release>:-O3>)
# With this check, GCC takes over nine minutes for the inlined kernels instead of one.
target_compile_options(tickarena_physics PRIVATE
                       $<$<CONFIG:Sanitize>:-fno-sanitize-address-use-after-scope>)
