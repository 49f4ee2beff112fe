# An application outside the checkout. test-packages.sh copies it, with the examples, elsewhere.
cmake_minimum_required(VERSION 3.25)
project(consumer LANGUAGES C CXX)

if(PULLWIRE_GIT_URL)
  include(FetchContent)
  FetchContent_Declare(pullwire GIT_REPOSITORY ${PULLWIRE_GIT_URL} GIT_TAG ${PULLWIRE_GIT_TAG})
  FetchContent_MakeAvailable(pullwire)
else()
  # A project that asks for an earlier release must find this one.
  find_package(pullwire 0.1 REQUIRED COMPONENTS ${PULLWIRE_COMPONENTS})
endif()

set(PULLWIRE_TARGET pullwire::pullwire CACHE STRING "The library to link")
foreach(program gateway aggregator)
  add_executable(${program} examples/${program}.cpp)
  target_link_libraries(${program} PRIVATE ${PULLWIRE_TARGET})
endforeach()
if(TARGET pullwire::sqlite)
  add_subdirectory(examples/ledger)
endif()
