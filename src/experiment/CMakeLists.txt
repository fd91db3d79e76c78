tickarena_add_library(experiment tickarena::compression tickarena::records tickarena::replay)
