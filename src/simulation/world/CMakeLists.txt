tickarena_add_library(world tickarena::frozen tickarena::match tickarena::physics tickarena::view)
