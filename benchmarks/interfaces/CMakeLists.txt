add_executable(interface-peer-cpp cpp_peer.cpp)
target_link_libraries(interface-peer-cpp PRIVATE pullwire::pullwire)
add_executable(interface-peer-c c_peer.c)
target_link_libraries(interface-peer-c PRIVATE pullwire::pullwire)
