# The clock-free part, which the simulator shares.
add_library(lab_workload STATIC consumer_model.cpp payload.cpp workload.cpp)
target_link_libraries(lab_workload PUBLIC lab_record lab_scenario)

add_library(lab_load STATIC launch.cpp)
target_link_libraries(lab_load PUBLIC lab_workload)
