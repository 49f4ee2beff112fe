add_test_program(lab_tests lab_run)
add_dependencies(lab_tests pullwire-lab)
target_compile_definitions(lab_tests PRIVATE PULLWIRE_LAB_PROGRAM="$<TARGET_FILE:pullwire-lab>")
