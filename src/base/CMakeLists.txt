tickarena_add_library(base fmt::fmt)
