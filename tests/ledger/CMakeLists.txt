# These tests get their certificates from the command.
if(TARGET sqlite_aggregator AND TARGET pullwire_command)
  add_python_tests()
endif()
