tickarena_add_library(support tickarena::io)
