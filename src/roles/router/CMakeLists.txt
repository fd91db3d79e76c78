tickarena_add_library(router tickarena::cluster tickarena::relay
                      tickarena::view Boost::headers spdlog::spdlog)
