foreach(name gateway aggregator)
  add_executable(example-${name} ${name}.cpp)
  target_link_libraries(example-${name} PRIVATE pullwire::pullwire)
endforeach()
