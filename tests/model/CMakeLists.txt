set(check_model ${CMAKE_CURRENT_SOURCE_DIR}/check_model.sh)

add_test(NAME Model.Consume COMMAND ${check_model} delivery -DFAULT_COUNT=1)
add_test(NAME Model.Transactional COMMAND ${check_model} delivery -DFAULT_COUNT=1 -DTRANSACTIONAL)
add_test(NAME Model.WithoutCopies COMMAND ${check_model} delivery -DFAULT_COUNT=1 -DWITHOUT_COPIES)
add_test(NAME Model.Eviction COMMAND ${check_model} eviction)
set_tests_properties(Model.Consume Model.Transactional Model.WithoutCopies Model.Eviction PROPERTIES
                     PASS_REGULAR_EXPRESSION "errors: 0"
                     FAIL_REGULAR_EXPRESSION "Search not completed")

# Expects a failed assertion. Further arguments are definitions for the model.
function(add_mutant_test model name)
  add_test(NAME ModelMutant.${name}
           COMMAND ${check_model} ${model} -DFAULT_COUNT=2 -DMUTANT_${name} ${ARGN})
  set_tests_properties(ModelMutant.${name} PROPERTIES
                       PASS_REGULAR_EXPRESSION "pan:1: assertion violated")
endfunction()

add_mutant_test(delivery CLAIM_CHECKS_ONLY_EPOCH -DTRANSACTIONAL)
add_mutant_test(delivery DRAIN_IGNORES_HELD_MESSAGES -DWITHOUT_COPIES)
add_mutant_test(delivery NO_FLAG_AFTER_RECONNECT -DWITHOUT_COPIES)
add_mutant_test(delivery NO_FLAG_AFTER_RECOVERY -DWITHOUT_COPIES)
add_mutant_test(delivery NO_FLAG_FOR_COPIES)
add_mutant_test(delivery NO_LEASE)
add_mutant_test(delivery NO_ORDER)
add_mutant_test(delivery NO_POSITION_COMPARISON)
add_mutant_test(delivery NO_READ_AT_ATTACH)
add_mutant_test(delivery OUTCOME_BEFORE_RECEIPT_SYNC)
add_mutant_test(delivery OUTCOME_ON_ARRIVAL)
add_mutant_test(delivery REPORT_BEFORE_OUTCOME_SYNC)
add_mutant_test(delivery REUSED_STREAM_ID)
add_mutant_test(delivery SESSION_SURVIVES_FENCING -DTRANSACTIONAL)
add_mutant_test(eviction COPY_KNOWS_ALL_MESSAGES)
add_mutant_test(eviction HORIZON_WITHOUT_TIME)
add_mutant_test(eviction OUTDATED_RENEWAL_COUNTS)
add_mutant_test(eviction VERDICT_PROVES_LATER_MESSAGES)
