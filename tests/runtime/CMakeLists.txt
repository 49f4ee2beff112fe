add_test_program(runtime_tests)

if(TARGET example-gateway AND TARGET pullwire_command)
  add_test(NAME examples.minimal
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_examples.sh ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endif()
