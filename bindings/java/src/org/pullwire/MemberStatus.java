package org.pullwire;

import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * A listed member of a group, and what it has last reported.
 *
 * @param weight its share of the lanes; 0 while it is draining
 * @param connectionCount the connections and lanes that it had at the time of the report
 * @param reportTime empty if it has never reported
 */
public record MemberStatus(
    String groupName,
    String name,
    List<String> addresses,
    int weight,
    long connectionCount,
    Optional<Instant> reportTime) {
  /** Returns whether it is draining and has reported that it carries nothing. */
  public boolean isDrained() {
    return weight == 0 && reportTime.isPresent() && connectionCount == 0;
  }
}
