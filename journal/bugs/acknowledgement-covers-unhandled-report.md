# An acknowledgement erased a report that the handler had not got

**Found by** an independent tester (a model) of the stored records.

**Symptom.** After a restore, a consumer's `handle_event` reconciled one `receipts_lost` and acknowledged it. That also erased the report of the other priority. After a kill,
49 to 58 of about 310 lost messages were in no report. Without a kill, over 500 messages committed before their report was reconciled.

**Cause.** An acknowledgement names a sender and a kind, and covered every polled report of that pair. One poll returned a report for each priority. A loop over `poll_events`
that acknowledged after each event had the same fault, in every language. A consumer also acknowledged `outbox_behind` after its handler had thrown.

**Fix.** A poll returns at most one report of each sender and kind, and the receiver records the polled reports for each priority. A consumer marks a report as polled only when
it calls the handler. If the handler throws, the report returns to the queue, merged with any later one, and comes again after a second.
At a sender, an acknowledgement names nothing and covers the whole poll. C's callback cannot see the rest of that poll, so its acknowledgement waits for the last report.

A fix in the consumer alone would have left the loops of C, C++ and Python wrong. An acknowledgement that takes the event would have left existing programs wrong.

**Test.** `ConsumerReportTest` in `tests/store/consumer_report_test.cpp`, and `CApi.AcknowledgementInACallbackCoversNoLaterReport`.

**Cost.** A second report of one sender needs a second poll. While `handle_event` keeps throwing for a report, other events wait up to 1 s.
