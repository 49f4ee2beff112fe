find_package(Threads REQUIRED)
find_package(OpenSSL 3.0 REQUIRED)
find_package(fmt REQUIRED)

# The whole library with its internal headers visible, for the simulator and the tests.
file(GLOB_RECURSE library_sources CONFIGURE_DEPENDS *.cpp)
add_library(pullwire_internal STATIC ${library_sources})
target_include_directories(pullwire_internal PUBLIC ${PROJECT_SOURCE_DIR}/include .)
target_link_libraries(pullwire_internal PUBLIC fmt::fmt OpenSSL::SSL Threads::Threads)
add_library(pullwire::pullwire ALIAS pullwire_internal)
