# Marking a possible own copy by its time changed files and missed cases

**Found by:** Independent testers (models) of the command's fixes, and a model that fixed a neighbouring bug.

**Symptom:** `send --remove` made the receiver replace another user's identical copy. A run that adopted a file from an
outbox got a false 1004 for a separate copy. An own copy whose messages had no `pullwire-source`, as in an outbox of
`6d4566f`, was deleted through FUSE.

**Cause:** The receiver [moved the copy's time](own-copy-through-mount.md) for the sender to see. That needs the
copy's owner, and the knowledge that some later run may remove the source. Three special cases followed
([1](separate-copy-rejected.md), [2](adopted-own-copy-removed.md), [3](outbox-replaces-identical-copy.md)).

**Fix:** That rule is gone, and the receiver changes no existing copy. If it keeps one that may be the source, its reply
says so. Before a removal, that sender creates an empty directory beside the source, and asks in a probe whether the receiver
has it beside its copy. Cached attributes cannot hide that entry, as they could hide a changed time.

**Tests:** `tests/command/test_own_copy.py`. It also checks the sync of the copy's directory, which was suspected to be
missing after a 1004, and was not.

**Cost and limits:** One more message for each such file, and a free block for the directory. Both ends need this release;
an earlier `send` prints the reply. A union mount that creates the directory on another branch defeats the probe.

**Corrected** after an independent tester (a model) of this fix lost a copy that the receiver, not the sender, saw through
such a mount. Either end's time may now be the coarser one: `test_own_copy_that_the_receiver_sees_through_a_mount_is_not_removed`.
