# The gateway's unit could write no outbox

**Found by:** An independent tester (a model) of the operator's tools.

**Symptom:** With `outbox = "/var/lib/pullwire/outbox"`, `send` failed with `EROFS` at every restart.

**Cause:** `ProtectSystem=strict` left only the spool writable, and no document said so.

**Fix:** That path is a second `StateDirectory`, and the manual names `ReadWritePaths` for others.

**Test:** `test_units_can_write_the_directories_of_the_example_files` reads the units; the tests have no running systemd.
