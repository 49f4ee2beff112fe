add_test_program(link_tests lab_link)
