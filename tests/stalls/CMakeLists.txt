add_library(tickarena_stalls STATIC stall_experiment.cpp)
target_link_libraries(tickarena_stalls PUBLIC tickarena::dst)

add_executable(tickarena-stalls main.cpp)
target_link_libraries(tickarena-stalls PRIVATE tickarena_stalls CLI11::CLI11)
