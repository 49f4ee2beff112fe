find_package(benchmark REQUIRED)
find_package(GTest REQUIRED)

file(GLOB benchmark_sources CONFIGURE_DEPENDS *.cpp)
add_executable(pullwire-microbenchmarks ${benchmark_sources})
target_link_libraries(pullwire-microbenchmarks PRIVATE lab_fake_crypto benchmark::benchmark_main GTest::gmock)
