tickarena_add_library(local_cluster tickarena::config OpenSSL::Crypto)
