add_test_program(handshake_test lab_fake_crypto)

# QEMU's default processor has no AES instructions. Sanitizers do not run under it.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64 AND NOT CMAKE_CXX_FLAGS_RELEASE MATCHES sanitize)
  add_test(NAME handshake.without_aes_instructions
           COMMAND qemu-x86_64 -cpu qemu64 $<TARGET_FILE:handshake_test>
                   --gtest_filter=Authentication.Yields*:Authentication.ThePacketCipher*)
endif()
