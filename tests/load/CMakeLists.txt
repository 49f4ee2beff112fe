add_test_program(load_test lab_check lab_load lab_run)
