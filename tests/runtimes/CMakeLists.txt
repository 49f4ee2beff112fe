# Neither the JVM nor Go's runtime can load a library that is built with a sanitizer.
if(PULLWIRE_BUILD_TOOLS AND PULLWIRE_BUILD_PYTHON AND NOT CMAKE_CXX_FLAGS_RELEASE MATCHES -fsanitize)
  add_python_tests()
endif()
