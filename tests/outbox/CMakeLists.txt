add_test_program(outbox_tests lab_fake_disk)
# For posix_file_test.cpp.
target_link_options(outbox_tests PRIVATE LINKER:--wrap=pread LINKER:--wrap=fallocate)
