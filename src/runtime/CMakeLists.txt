tickarena_add_library(runtime tickarena::base Boost::headers OpenSSL::SSL Threads::Threads)
