tickarena_add_library(dst tickarena::experiment tickarena::native_client tickarena::node
                      tickarena::replay tickarena::scene tickarena::support
                      tickarena::world_support)

add_executable(tickarena-dst main.cpp)
target_link_libraries(tickarena-dst PRIVATE tickarena::dst CLI11::CLI11)
