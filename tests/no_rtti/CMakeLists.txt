# UBSan's vptr check reports every virtual call from the library to a class without RTTI.
if(NOT CMAKE_CXX_FLAGS_RELEASE MATCHES undefined)
  add_test_program(no_rtti_tests)
  target_compile_options(no_rtti_tests PRIVATE -fno-rtti)
endif()
