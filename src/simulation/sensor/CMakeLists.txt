tickarena_add_library(sensor tickarena::protocol tickarena::world)
