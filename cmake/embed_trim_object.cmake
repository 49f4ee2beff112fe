# A script that writes the C++ file OUTPUT, whose get_trim_object() returns the bytes of INPUT.
file(READ ${INPUT} bytes HEX)
string(REGEX REPLACE "(..)" "0x\\1," bytes "${bytes}")
file(WRITE ${OUTPUT} "#include \"ingress/trim_program.hpp\"
std::span<const unsigned char> pullwire::tool::get_trim_object() {
  alignas(8) static constexpr unsigned char kBytes[] = {${bytes}};
  return kBytes;
}
")
