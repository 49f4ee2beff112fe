package org.pullwire;

/**
 * The sequence numbers from {@code begin} up to, but without, {@code end}. In RECEIPTS_LOST, a
 * stream id of zeros means that any earlier message may be lost too.
 */
public record StreamRange(StreamId streamId, long begin, long end) {}
