add_executable(durable_gateway durable_gateway.cpp)
target_link_libraries(durable_gateway PRIVATE pullwire::pullwire)

foreach(database IN ITEMS sqlite postgres)
  add_executable(${database}_aggregator ${database}_aggregator.cpp aggregator_loop.cpp)
  target_link_libraries(${database}_aggregator PRIVATE pullwire::${database})
endforeach()
