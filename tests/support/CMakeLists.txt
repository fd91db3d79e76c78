tickarena_add_library(support tickarena::base)
