file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(lab_run STATIC ${sources})
target_link_libraries(lab_run PUBLIC lab_emulator lab_load lab_report)
