add_executable(pullwire-receipt-benchmark receipt_benchmark.cpp)
target_link_libraries(pullwire-receipt-benchmark
                      PRIVATE pullwire_internal pullwire::postgres pullwire::sqlite)
