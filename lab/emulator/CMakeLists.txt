file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(lab_emulator STATIC ${sources})
target_link_libraries(lab_emulator PUBLIC lab_link lab_record)
