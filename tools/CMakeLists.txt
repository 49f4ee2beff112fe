find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(SQLite3 REQUIRED)
find_package(tomlplusplus REQUIRED)

file(GLOB_RECURSE command_sources CONFIGURE_DEPENDS *.cpp)
add_executable(pullwire_command ${command_sources})
target_include_directories(pullwire_command PRIVATE .)
# Asio runs on one thread here, and ThreadSanitizer does not support its fences.
target_compile_definitions(pullwire_command PRIVATE ASIO_DISABLE_FENCED_BLOCK)
target_link_libraries(pullwire_command PRIVATE
  pullwire_internal pullwire::prometheus CLI11::CLI11 nlohmann_json::nlohmann_json
  SQLite::SQLite3 tomlplusplus::tomlplusplus)
set_target_properties(pullwire_command PROPERTIES OUTPUT_NAME pullwire)
