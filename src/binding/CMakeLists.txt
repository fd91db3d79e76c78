tickarena_add_library(binding tickarena::client tickarena::world)
