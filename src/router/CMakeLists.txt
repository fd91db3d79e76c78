tickarena_add_library(router tickarena::auth tickarena::cluster tickarena::net tickarena::view)
