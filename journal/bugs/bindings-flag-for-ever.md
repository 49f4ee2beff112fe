# A binding's sender flagged every message for ever after a lost outbox

**Found by** an independent tester (a model) of the acknowledgement of reports, before a release had the bug.

**Symptom.** A Python sender with `increasing_tags=False`, the default acknowledgement and no event handler lost its outbox once. Every later message was flagged, also after restarts. Go and Java had the same cause.

**Cause.** `explicit_acknowledgement` [flags all messages until `outbox_behind` is acknowledged](restored-spool-unflagged.md). The bindings always set that option, to acknowledge a report only after its handler. Without a handler they never do.

**Fix.** The bindings also set `wrapper_acknowledges` unless their application has asked for explicit acknowledgement, and the flags then follow the default rule. Acknowledging without a handler was no option, because the report would be lost.

**Cost.** One more field in the sender's options, in C++ and in C.

**Tests.** `UnacknowledgedReportTest` in `tests/python/test_event_handlers.py`, and `TestUnacknowledgedReportFlagsMessagesOnlyWithExplicitAcknowledgement` in Go. Java has no test of its own.
