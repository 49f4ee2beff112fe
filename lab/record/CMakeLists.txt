add_library(lab_record STATIC histogram.cpp reconnects.cpp record_file.cpp records.cpp)
target_link_libraries(lab_record PUBLIC pullwire_internal)
