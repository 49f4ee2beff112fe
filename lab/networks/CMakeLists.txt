file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(lab_networks STATIC ${sources})
target_link_libraries(lab_networks PUBLIC lab_sim)
