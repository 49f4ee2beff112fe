add_executable(epoll-aggregator epoll_aggregator.c)
target_compile_options(epoll-aggregator PRIVATE -Wpedantic)
set_target_properties(epoll-aggregator PROPERTIES C_STANDARD 11)
target_link_libraries(epoll-aggregator PRIVATE pullwire::pullwire)

add_executable(asio-gateway asio_gateway.cpp)
target_link_libraries(asio-gateway PRIVATE pullwire::pullwire)
