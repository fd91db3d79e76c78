tickarena_add_library(backfill tickarena::storage tickarena::net)
