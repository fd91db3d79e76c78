tickarena_add_library(world tickarena::base tickarena::physics)
