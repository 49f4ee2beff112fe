if(PULLWIRE_BUILD_TOOLS)
  add_test_program(metrics_tests pullwire::prometheus)
endif()
