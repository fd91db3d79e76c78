add_executable(tick_cost main.cpp team_event.cpp)
target_link_libraries(tick_cost PRIVATE tickarena::physics_bench tickarena::replica_bench)
