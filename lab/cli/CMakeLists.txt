find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(pullwire-lab ${sources})
target_link_libraries(pullwire-lab PRIVATE lab_networks lab_run lab_sim CLI11::CLI11)
# Lazy binding would resolve symbols in all gateway processes at the instant of their first message.
target_link_options(pullwire-lab PRIVATE LINKER:-z,now)
