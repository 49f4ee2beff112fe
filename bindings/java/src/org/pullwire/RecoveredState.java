package org.pullwire;

import java.util.List;
import java.util.OptionalLong;

/**
 * What a directory outbox held for one connection when the sender was opened.
 *
 * @param pendingTags of the messages without an outcome, in send order
 * @param lastStoredTag the tag to continue after, in both priorities; without increasing tags, that
 *     of the latest message with normal priority
 * @param lastHighPriorityTag the last tag that was stored with high priority
 */
public record RecoveredState(
    List<Long> pendingTags, OptionalLong lastStoredTag, OptionalLong lastHighPriorityTag) {}
