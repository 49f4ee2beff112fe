# Rules for `cmake --install`. Each of the components runtime, development and command is a package.
include(CMakePackageConfigHelpers)
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME development)
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/pullwire)

# Builds what is installed, without the tests, the lab and the examples.
add_custom_target(pullwire_installables)

# Each component has its own export file, so a consumer needs only that component's dependencies.
# Its target is pullwire_<name>, unless a second argument replaces that name.
function(install_component name)
  list(GET ARGV -1 target_name)
  add_dependencies(pullwire_installables pullwire_${target_name})
  install(TARGETS pullwire_${target_name} EXPORT pullwire-${name}
          LIBRARY COMPONENT runtime NAMELINK_COMPONENT development
          INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
  install(EXPORT pullwire-${name} NAMESPACE pullwire:: DESTINATION ${package_directory}
          FILE pullwire_${name}.cmake)
endfunction()

install_component(shared)
install_component(static)
install(DIRECTORY include/ ${PROJECT_BINARY_DIR}/include/ TYPE INCLUDE)
if(PULLWIRE_BUILD_STORES)
  install_component(sqlite)
  install_component(postgres postgres_shared)
  install(DIRECTORY stores/include/ TYPE INCLUDE)
  install(DIRECTORY bindings/go/ DESTINATION ${CMAKE_INSTALL_DATADIR}/gocode/src/pullwire
          FILES_MATCHING PATTERN go.mod PATTERN *.go PATTERN *.c PATTERN *.h PATTERN *_test.go EXCLUDE)
endif()
if(PULLWIRE_BUILD_TOOLS)
  install_component(prometheus)
  install(DIRECTORY metrics/include/ TYPE INCLUDE)
endif()

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME command)
if(PULLWIRE_BUILD_TOOLS)
  add_dependencies(pullwire_installables pullwire_command)
  install(TARGETS pullwire_command)
  install(DIRECTORY tools/systemd/ DESTINATION lib/systemd/system FILES_MATCHING PATTERN *.service)
  install(FILES cmake/sysusers.conf DESTINATION lib/sysusers.d RENAME pullwire.conf)
  install(DIRECTORY tools/systemd/ DESTINATION ${CMAKE_INSTALL_DATADIR}/pullwire
          FILES_MATCHING PATTERN *.toml)
  install(DIRECTORY tools/prometheus tools/wireshark DESTINATION ${CMAKE_INSTALL_DATADIR}/pullwire)
endif()
install(DIRECTORY docs/ TYPE DOC)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME development)
configure_file(cmake/pullwire-config.cmake.in pullwire-config.cmake @ONLY)
write_basic_package_version_file(pullwire-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/pullwire-config.cmake
              ${PROJECT_BINARY_DIR}/pullwire-config-version.cmake
        DESTINATION ${package_directory})

# pullwire.pc locates the headers relative to itself, so any installation prefix works.
file(RELATIVE_PATH include_from_library ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
if(PULLWIRE_USE_IPSEC_MB)
  set(ipsec_mb_flag -lIPSec_MB)
endif()
set(pkg_config_names pullwire)
if(PULLWIRE_BUILD_STORES)
  list(APPEND pkg_config_names pullwire-postgres)
endif()
foreach(name IN LISTS pkg_config_names)
  configure_file(cmake/${name}.pc.in ${name}.pc @ONLY)
  install(FILES ${PROJECT_BINARY_DIR}/${name}.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
endforeach()

include(${CMAKE_CURRENT_LIST_DIR}/packages.cmake)
