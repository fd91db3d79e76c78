tickarena_add_library(net tickarena::io tickarena::proto Boost::headers OpenSSL::Crypto)
