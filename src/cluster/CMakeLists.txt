tickarena_add_library(cluster tickarena::net PkgConfig::jwt OpenSSL::Crypto)
