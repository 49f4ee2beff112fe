add_executable(epoll-aggregator epoll_aggregator.c)
target_compile_options(epoll-aggregator PRIVATE -Wpedantic)
set_target_properties(epoll-aggregator PROPERTIES C_STANDARD 11)
target_link_libraries(epoll-aggregator PRIVATE pullwire::pullwire)

add_executable(asio-gateway asio_gateway.cpp)
# Asio runs on one thread here, and ThreadSanitizer does not support its fences.
target_compile_definitions(asio-gateway PRIVATE ASIO_DISABLE_FENCED_BLOCK)
target_link_libraries(asio-gateway PRIVATE pullwire::pullwire)
