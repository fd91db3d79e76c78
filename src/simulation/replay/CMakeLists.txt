tickarena_add_library(replay tickarena::world tickarena::proto)
