add_library(lab_link STATIC access_link.cpp ingress_link.cpp network.cpp)
target_link_libraries(lab_link PUBLIC lab_scenario)
