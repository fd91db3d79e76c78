tickarena_add_library(scene tickarena::world)
target_link_libraries(tickarena_scene PRIVATE nlohmann_json::nlohmann_json)
