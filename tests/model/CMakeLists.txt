set(check_model ${CMAKE_CURRENT_SOURCE_DIR}/check_model.sh)

add_test(NAME Model.Consume COMMAND ${check_model} -DFAULT_COUNT=1)
add_test(NAME Model.Transactional COMMAND ${check_model} -DFAULT_COUNT=1 -DTRANSACTIONAL)
add_test(NAME Model.WithoutCopies COMMAND ${check_model} -DFAULT_COUNT=1 -DWITHOUT_COPIES)
set_tests_properties(Model.Consume Model.Transactional Model.WithoutCopies PROPERTIES
                     PASS_REGULAR_EXPRESSION "errors: 0"
                     FAIL_REGULAR_EXPRESSION "Search not completed")

# Expects a failed assertion. Further arguments are definitions for the model.
function(add_mutant_test name)
  add_test(NAME ModelMutant.${name} COMMAND ${check_model} -DFAULT_COUNT=2 -DMUTANT_${name} ${ARGN})
  set_tests_properties(ModelMutant.${name} PROPERTIES
                       PASS_REGULAR_EXPRESSION "pan:1: assertion violated")
endfunction()

add_mutant_test(CLAIM_CHECKS_ONLY_EPOCH -DTRANSACTIONAL)
add_mutant_test(DRAIN_IGNORES_HELD_MESSAGES -DWITHOUT_COPIES)
add_mutant_test(NO_FLAG_AFTER_RECONNECT -DWITHOUT_COPIES)
add_mutant_test(NO_FLAG_AFTER_RECOVERY -DWITHOUT_COPIES)
add_mutant_test(NO_FLAG_FOR_COPIES)
add_mutant_test(NO_LEASE)
add_mutant_test(NO_ORDER)
add_mutant_test(NO_POSITION_COMPARISON)
add_mutant_test(NO_READ_AT_ATTACH)
add_mutant_test(OUTCOME_BEFORE_RECEIPT_SYNC)
add_mutant_test(OUTCOME_ON_ARRIVAL)
add_mutant_test(REPORT_BEFORE_OUTCOME_SYNC)
add_mutant_test(REUSED_STREAM_ID)
add_mutant_test(SESSION_SURVIVES_FENCING -DTRANSACTIONAL)
