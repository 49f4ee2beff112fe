file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(lab_run STATIC ${sources} ${PROJECT_SOURCE_DIR}/tools/process/child_process.cpp)
target_link_libraries(lab_run PUBLIC lab_emulator lab_load lab_report PRIVATE pullwire::postgres)

# Debian keeps the server's programs out of PATH. Only scenarios with PostgreSQL need them.
find_program(PG_CONFIG pg_config REQUIRED)
execute_process(COMMAND ${PG_CONFIG} --bindir OUTPUT_VARIABLE postgres_directory
                OUTPUT_STRIP_TRAILING_WHITESPACE)
target_compile_definitions(lab_run PRIVATE POSTGRES_PROGRAM_DIRECTORY="${postgres_directory}")
