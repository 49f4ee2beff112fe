# Damage to one commit of an outbox raised a false `receipts_lost`

**Found by:** a sweep that zeroes pairs of blocks of an outbox and then drains it, seed 8420011.

**Symptom:** The intact store reported two delivered messages as lost, and the connection waited for the acknowledgement of that report.

**Cause:** The damaged commit had the attach state with the id of [a mark](copy-hides-lost-receipts.md), and the next one the outcomes of that attach. An outbox that confirms a
marked message without knowing the mark looks like one whose receipt was lost.

**Fix:** Every commit restates the attach state of its connections. Dropping the marks after damage would have hidden a real loss.

An independent tester (a model) of this fix found that a lost commit with a new receipt store's id made the outbox refuse the right standby. Every commit restates that id too.

**Test:** `LostAttachStateTest`.

**Cost:** A commit has that state twice more, usually a few hundred bytes. A state of over 4 KiB, as with hundreds of pending starts or a long `later_tags`, is not restated
(`LargeAttachStateIsLostWithItsCommit`).
