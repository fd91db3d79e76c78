tickarena_add_library(cluster tickarena::net OpenSSL::Crypto)
