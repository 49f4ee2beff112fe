file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(lab_peers STATIC ${sources})
target_link_libraries(lab_peers PUBLIC lab_application)
