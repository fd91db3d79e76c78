tickarena_add_library(world tickarena::frozen tickarena::physics tickarena::view)
