tickarena_add_library(config tickarena::base tomlplusplus::tomlplusplus)
