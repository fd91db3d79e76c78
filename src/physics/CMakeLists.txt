tickarena_add_library(physics tickarena::base)
target_link_libraries(tickarena_physics PRIVATE hwy::hwy)
