tickarena_add_subdirectories(*)
tickarena_add_library(gateway tickarena::gateway_api tickarena::relay)

file(READ openapi.json openapi_text)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS openapi.json)
configure_file(openapi_text.hpp.in openapi_text.hpp @ONLY)
target_include_directories(tickarena_gateway PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
