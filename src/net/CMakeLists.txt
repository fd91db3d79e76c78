tickarena_add_library(
    net tickarena::io tickarena::proto Boost::headers OpenSSL::Crypto nlohmann_json::nlohmann_json)
