# Rules for `cmake --install` and the Debian package.
include(CMakePackageConfigHelpers)
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/pullwire)

# Builds what is installed, without the tests, the lab and the examples.
add_custom_target(pullwire_installables)

# Each component has its own export file, so a consumer needs only that component's dependencies.
# Its target is pullwire_<name>, unless a second argument replaces that name.
function(install_component name)
  list(GET ARGV -1 target_name)
  add_dependencies(pullwire_installables pullwire_${target_name})
  install(TARGETS pullwire_${target_name} EXPORT pullwire-${name}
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
endif()
if(PULLWIRE_BUILD_TOOLS)
  install_component(prometheus)
  install(DIRECTORY metrics/include/ TYPE INCLUDE)
  add_dependencies(pullwire_installables pullwire_command)
  install(TARGETS pullwire_command)
  install(DIRECTORY tools/systemd/ DESTINATION lib/systemd/system FILES_MATCHING PATTERN *.service)
  install(FILES cmake/sysusers.conf DESTINATION lib/sysusers.d RENAME pullwire.conf)
  install(DIRECTORY tools/systemd/ DESTINATION ${CMAKE_INSTALL_DATADIR}/pullwire
          FILES_MATCHING PATTERN *.toml)
  install(DIRECTORY tools/prometheus tools/wireshark DESTINATION ${CMAKE_INSTALL_DATADIR}/pullwire)
  set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA postinst prerm postrm)
  list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${PROJECT_SOURCE_DIR}/cmake/)
endif()
install(DIRECTORY docs/ TYPE DOC)
install(FILES cmake/copyright TYPE DOC)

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

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_MAINTAINER "The pullwire developers")
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS
    "libfmt-dev, libipsec-mb-dev, libisal-dev, liblz4-dev, libmnl-dev, libpq-dev, libsqlite3-dev, \
libzstd-dev, libssl-dev, prometheus-cpp-dev")
set(CPACK_PACKAGE_DESCRIPTION
    "The shared and static libraries, the C++ and C headers, and the pullwire command.")
include(CPack)
