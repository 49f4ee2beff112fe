add_test_program(peers_test lab_peers lab_run)
