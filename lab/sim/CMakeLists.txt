find_package(nlohmann_json REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(lab_sim STATIC ${sources})
target_link_libraries(lab_sim PUBLIC lab_fake_crypto lab_fake_disk lab_link lab_report lab_workload)
