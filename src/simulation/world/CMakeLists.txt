tickarena_add_library(world tickarena::physics tickarena::view)
