tickarena_add_library(auth tickarena::base PkgConfig::jwt OpenSSL::Crypto)
