tickarena_add_library(scene tickarena::world)
target_link_libraries(tickarena_scene PRIVATE nlohmann_json::nlohmann_json)

include(match_templates.cmake)
target_include_directories(tickarena_scene PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
