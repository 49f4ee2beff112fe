add_library(lab_check STATIC checker.cpp merge.cpp)
target_link_libraries(lab_check PUBLIC lab_record lab_scenario)
