add_executable(peer-receiver receiver.cpp)
target_link_libraries(peer-receiver PRIVATE OpenSSL::SSL Threads::Threads)
