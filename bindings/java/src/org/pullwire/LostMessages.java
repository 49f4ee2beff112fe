package org.pullwire;

import java.util.OptionalLong;

/**
 * Messages that a promoted store lacks, and that their sender has not sent again.
 *
 * @param id opaque text for {@link Fleet#acknowledgeLosses}
 * @param range with a stream id of zeros, the connection's earlier streams may be affected too
 * @param previousTag of the connection's last message before the range that the store has
 * @param maxTag no message of the range has a higher tag
 * @param generation of the store when the loss was found
 */
public record LostMessages(
    String id,
    String senderName,
    String outboxName,
    String connectionName,
    StreamRange range,
    OptionalLong previousTag,
    OptionalLong maxTag,
    long generation) {}
