tickarena_add_library(router tickarena::cluster tickarena::net tickarena::protocol
                      tickarena::view Boost::headers spdlog::spdlog)
