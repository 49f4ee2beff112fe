# The Debian packages of the components in install.cmake.
set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_ALL runtime development command)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_MAINTAINER "The pullwire developers")

get_target_property(abi_version pullwire_shared SOVERSION)
set(CPACK_DEBIAN_RUNTIME_PACKAGE_NAME libpullwire${abi_version})
set(CPACK_DEBIAN_RUNTIME_PACKAGE_SECTION libs)
set(CPACK_DEBIAN_RUNTIME_DESCRIPTION "The shared libraries.")
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)

set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_NAME libpullwire-dev)
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_DEVELOPMENT_DESCRIPTION
    "The headers, the static libraries, and the files for CMake, pkg-config and Go.")
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_DEPENDS
    "${CPACK_DEBIAN_RUNTIME_PACKAGE_NAME} (= ${PROJECT_VERSION})")
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_SUGGESTS
    "libfmt-dev, libipsec-mb-dev, libisal-dev, liblz4-dev, libmnl-dev, libpq-dev, libsqlite3-dev, \
libzstd-dev, libssl-dev, prometheus-cpp-dev")
# Up to release 0.2.0, that package had all files.
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_REPLACES "pullwire (<= 0.2.0)")

set(CPACK_DEBIAN_COMMAND_PACKAGE_NAME pullwire)
set(CPACK_DEBIAN_COMMAND_PACKAGE_SECTION net)
set(CPACK_DEBIAN_COMMAND_DESCRIPTION "The pullwire command, its systemd units and the manual.")
# `pullwire cluster` runs its programs.
set(CPACK_DEBIAN_COMMAND_PACKAGE_SUGGESTS postgresql)
if(PULLWIRE_BUILD_TOOLS)
  set(CPACK_DEBIAN_COMMAND_PACKAGE_CONTROL_EXTRA postinst prerm postrm)
  list(TRANSFORM CPACK_DEBIAN_COMMAND_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_LIST_DIR}/)
endif()

foreach(component IN LISTS CPACK_COMPONENTS_ALL)
  string(TOUPPER CPACK_DEBIAN_${component}_PACKAGE_NAME name_variable)
  install(FILES ${CMAKE_CURRENT_LIST_DIR}/copyright COMPONENT ${component}
          DESTINATION ${CMAKE_INSTALL_DATAROOTDIR}/doc/${${name_variable}})
endforeach()

if(CMAKE_CROSSCOMPILING)
  # dpkg-shlibdeps knows only the packages of this machine. .ci/test-packages.sh checks these lists.
  set(CPACK_DEBIAN_RUNTIME_PACKAGE_DEPENDS
      "libc6 (>= 2.36), libfmt9, libgcc-s1, libisal2, liblz4-1, libmnl0, libpq5 (>= 15), libssl3, \
libstdc++6 (>= 12), libzstd1")
  set(CPACK_DEBIAN_COMMAND_PACKAGE_DEPENDS
      "${CPACK_DEBIAN_RUNTIME_PACKAGE_DEPENDS}, libbpf1, libprometheus-cpp-pull1.0, \
libsqlite3-0, libtomlplusplus3")
else()
  set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
endif()
include(CPack)
