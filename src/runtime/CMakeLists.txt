tickarena_add_library(runtime tickarena::io Boost::headers OpenSSL::SSL Threads::Threads)
