tickarena_add_library(runtime tickarena::base Boost::headers OpenSSL::SSL Threads::Threads)
# <linux/tcp.h> conflicts with the <netinet/tcp.h> of the other sources.
set_source_files_properties(kernel_counters.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON
                                                           SKIP_PRECOMPILE_HEADERS ON)
