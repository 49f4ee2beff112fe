find_package(tomlplusplus REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(lab_scenario STATIC ${sources})
target_link_libraries(lab_scenario PUBLIC pullwire_internal tomlplusplus::tomlplusplus)
