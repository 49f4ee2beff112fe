# `inspect --export` listed delivered messages as damaged

- **Found by:** an independent tester (a model) of operations.
- **Symptom:** If a backlog drained during a slow export, thousands of delivered messages were `damaged`.
- **Cause:** The export read the journal once and opened segments later, so it took a segment that the sender had deleted for a lost one.
- **Fix:** When a page has a damaged entry, the export reads the journal and that page again. Opening all segments first was rejected: it needs a descriptor for each, and keeps their space in use.
- **Test:** `test_export_omits_messages_that_are_delivered_while_it_runs` in `tests/python/test_inspect.py`; the case after it shows that real damage is still listed.
- **Cost:** One more read of the journal for each page with damage.
