tickarena_add_library(experiment tickarena::records tickarena::replay)
