add_test_program(sim_tests lab_sim)
