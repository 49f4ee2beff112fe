# doctor judged a receiver by the sender's certificate

- **Found by** an independent tester (a model) of the bindings.
- **Symptom.** With credentials in both `[send]` and `[receive]`, `doctor` exited with 0 although the receiver's were unusable.
- **Cause.** It merged both tables into one set of options, in which `[send]` takes precedence.
- **Fix.** It parses the configuration again without `[send]`, and checks those credentials and their role too.
- **Test.** `test_credentials_of_both_tables_are_checked` in `tests/command/test_doctor.py`.
- **Cost.** None.

**The other direction** was found by an independent tester (a model) of the operator's tools: the sender's checks used the
credentials of `[receive]` when `[send]` had none or inherited the top level's. They now ignore that table. The test is
`test_send_table_does_not_get_the_credentials_of_the_receive_table`.
