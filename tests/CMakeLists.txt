find_package(GTest REQUIRED)
include(GoogleTest)

# Builds every source file of the current directory into the test program `name`.
# Further arguments are libraries to link.
function(add_test_program name)
  file(GLOB test_sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name} ${test_sources})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR})
  target_compile_definitions(${name} PRIVATE PULLWIRE_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name} PRIVATE pullwire_internal GTest::gmock_main ${ARGN})
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 300)
endfunction()

file(GLOB suite_lists CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(suite_list IN LISTS suite_lists)
  cmake_path(GET suite_list PARENT_PATH suite_directory)
  add_subdirectory(${suite_directory})
endforeach()
