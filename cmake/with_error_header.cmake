# Writes pullwire/with_error.h under `output_directory`: a variant of each function of the C ABI
# that returns its error message to the caller.
function(generate_with_error_header header_directory output_directory)
  file(GLOB c_headers CONFIGURE_DEPENDS ${header_directory}/*.h)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${c_headers})
  foreach(c_header IN LISTS c_headers)
    file(READ ${c_header} header_text)
    string(APPEND text "${header_text}")
  endforeach()
  string(REGEX MATCHALL "\npullwire_status pullwire_[a-z_]+\\([^)]*\\)" declarations "${text}")
  foreach(declaration IN LISTS declarations)
    string(REGEX REPLACE "[ \n]+" " " declaration "${declaration}")
    string(REGEX MATCH "(pullwire_[a-z_]+)\\( ?(.*)\\)" call "${declaration}")
    set(name ${CMAKE_MATCH_1})
    set(parameters "${CMAKE_MATCH_2}")
    string(REGEX REPLACE "[^,]* ([a-z_0-9]+)(,|$)" " \\1\\2" arguments "${parameters}")
    string(STRIP "${arguments}" arguments)
    string(APPEND functions
           "static inline pullwire_status ${name}_with_error(${parameters}, pullwire_error* error) {\n"
           "  return pullwire_copy_error(${name}(${arguments}), error);\n}\n")
  endforeach()
  configure_file(${CMAKE_CURRENT_FUNCTION_LIST_DIR}/with_error.h.in
                 ${output_directory}/pullwire/with_error.h @ONLY)
endfunction()
