add_test_program(store_test lab_fake_disk pullwire::sqlite pullwire::postgres)

target_compile_definitions(store_test
                           PRIVATE POSTGRES_PROGRAM_DIRECTORY="${POSTGRES_PROGRAM_DIRECTORY}")
find_program(PGBOUNCER_PROGRAM pgbouncer HINTS /usr/sbin)
target_compile_definitions(store_test PRIVATE PGBOUNCER_PROGRAM="${PGBOUNCER_PROGRAM}")

foreach(program IN ITEMS durable_gateway sqlite_aggregator postgres_aggregator)
  string(TOUPPER ${program} macro_prefix)
  target_compile_definitions(store_test PRIVATE ${macro_prefix}_PROGRAM="$<TARGET_FILE:${program}>")
  add_dependencies(store_test ${program})
endforeach()

file(ARCHIVE_EXTRACT INPUT ${CMAKE_CURRENT_SOURCE_DIR}/fixtures/release-6d4566f.tar.xz)
set_property(SOURCE released_stores_test.cpp PROPERTY COMPILE_DEFINITIONS
             RELEASED_STORES_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}/release-6d4566f")
