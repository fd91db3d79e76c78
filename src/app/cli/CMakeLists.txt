tickarena_add_library(cli tickarena::local_cluster tickarena::native_client tickarena::node
                      tickarena::backup tickarena::experiment tickarena::heap tickarena::scene
                      tickarena::s3 nlohmann_json::nlohmann_json)

set(haproxy_file ${PROJECT_SOURCE_DIR}/deploy/haproxy/haproxy.cfg)
file(READ ${haproxy_file} haproxy_text)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${haproxy_file})
configure_file(haproxy_text.hpp.in haproxy_text.hpp @ONLY)
target_include_directories(tickarena_cli PRIVATE ${CMAKE_CURRENT_BINARY_DIR})

add_executable(tickarena main.cpp)
target_link_libraries(tickarena PRIVATE tickarena::cli CLI11::CLI11)
target_compile_definitions(tickarena PRIVATE TICKARENA_VERSION="${PROJECT_VERSION}")

# A gateway finds the web app at ../share/tickarena/web from its executable, here as when installed.
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/share/tickarena)
file(CREATE_LINK ${PROJECT_SOURCE_DIR}/web/dist ${PROJECT_BINARY_DIR}/share/tickarena/web SYMBOLIC)
install(TARGETS tickarena)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/web/dist/ DESTINATION share/tickarena/web)
