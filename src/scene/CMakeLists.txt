tickarena_add_library(scene tickarena::world)
