package org.pullwire;

import java.util.List;
import java.util.OptionalLong;

/**
 * What a directory outbox held for one connection when the sender was opened.
 *
 * @param pendingTags of the messages without an outcome, in send order
 * @param lastStoredTag the highest tag that was ever stored with normal priority
 * @param lastHighPriorityTag the same, for the messages of high priority
 */
public record RecoveredState(
    List<Long> pendingTags, OptionalLong lastStoredTag, OptionalLong lastHighPriorityTag) {}
