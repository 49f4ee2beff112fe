find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

file(GLOB report_sources CONFIGURE_DEPENDS *.cpp)
add_library(lab_report STATIC ${report_sources})
target_link_libraries(lab_report PUBLIC lab_check lab_workload CLI11::CLI11 nlohmann_json::nlohmann_json)
