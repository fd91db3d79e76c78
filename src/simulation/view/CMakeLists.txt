tickarena_add_library(view tickarena::base)
# Shortens a replica's tick by 2 to 5% (journal/simulator-cost.md).
target_compile_options(tickarena_view PRIVATE $<$<CONFIG:Release>:-O3>)
