# Each subdirectory is one component. Headers are included relative to the repository root.
include_directories(${PROJECT_SOURCE_DIR})
file(GLOB component_lists CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(component_list IN LISTS component_lists)
  cmake_path(GET component_list PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()
