add_executable(pullwire-outbox-benchmark outbox_benchmark.cpp)
target_include_directories(pullwire-outbox-benchmark PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(pullwire-outbox-benchmark PRIVATE lab_workload lab_record)

add_executable(pullwire-backlog-benchmark backlog_benchmark.cpp)
target_link_libraries(pullwire-backlog-benchmark PRIVATE pullwire_internal)

add_executable(pullwire-audit-benchmark audit_benchmark.cpp)
target_link_libraries(pullwire-audit-benchmark PRIVATE pullwire_internal)
