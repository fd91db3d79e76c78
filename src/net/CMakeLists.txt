tickarena_add_library(
    net tickarena::base tickarena::proto Boost::headers OpenSSL::Crypto nlohmann_json::nlohmann_json)

# Beast 1.81 asserts `n >= 5` on a valid last chunk that arrives in short reads. Client input must
# not abort any type of build.
set_source_files_properties(http_codec.cpp PROPERTIES COMPILE_DEFINITIONS BOOST_DISABLE_ASSERTS)
