tickarena_add_library(gateway tickarena::cluster tickarena::protocol tickarena::scene
                      tickarena::experiment nlohmann_json::nlohmann_json)

file(READ openapi.json openapi_text)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS openapi.json)
configure_file(openapi_text.hpp.in openapi_text.hpp @ONLY)
target_include_directories(tickarena_gateway PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
