add_executable(tls-record-cost main.cpp)
target_link_libraries(tls-record-cost PRIVATE tickarena::runtime CLI11::CLI11)
