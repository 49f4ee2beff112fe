package org.pullwire;

import java.util.List;
import java.util.OptionalLong;

/**
 * The tags that were most recently settled in one stream.
 *
 * @param throughTag of the last message that was settled together with all earlier ones
 * @param laterTags of the messages that were settled after the first unsettled one
 */
public record SettledTags(StreamId streamId, OptionalLong throughTag, List<Long> laterTags) {}
