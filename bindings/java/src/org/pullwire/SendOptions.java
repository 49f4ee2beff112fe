package org.pullwire;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * The options of one message. Start from {@link #DEFAULT} or {@link #ofTag}.
 *
 * @param tag the application's own number, which the message and its completion carry
 * @param key for a group: chooses the connection, and with it the order
 * @param ordered with false, the message is handed over once it is complete and delays no other
 * @param expiresAt when the sender cancels the message
 */
public record SendOptions(
    long tag,
    OptionalLong key,
    boolean ordered,
    Optional<Instant> expiresAt,
    List<Header> headers,
    Priority priority) {
  public static final SendOptions DEFAULT = ofTag(0);

  public SendOptions {
    Objects.requireNonNull(key, "key");
    Objects.requireNonNull(expiresAt, "expiresAt");
    Objects.requireNonNull(priority, "priority");
    headers = List.copyOf(headers);
  }

  public static SendOptions ofTag(long tag) {
    return new SendOptions(
        tag, OptionalLong.empty(), true, Optional.empty(), List.of(), Priority.NORMAL);
  }

  public SendOptions withKey(long value) {
    return new SendOptions(tag, OptionalLong.of(value), ordered, expiresAt, headers, priority);
  }

  public SendOptions withOrdered(boolean value) {
    return new SendOptions(tag, key, value, expiresAt, headers, priority);
  }

  public SendOptions withExpiresAt(Instant time) {
    return new SendOptions(tag, key, ordered, Optional.of(time), headers, priority);
  }

  /** Replaces the headers. */
  public SendOptions withHeaders(Header... values) {
    return new SendOptions(tag, key, ordered, expiresAt, List.of(values), priority);
  }

  public SendOptions withPriority(Priority value) {
    return new SendOptions(tag, key, ordered, expiresAt, headers, value);
  }

  /** Returns the options other than the tag and the key, or null if they are the defaults. */
  byte[] encodeRareOptions() {
    if (ordered && expiresAt.isEmpty() && headers.isEmpty() && priority == Priority.NORMAL) {
      return null;
    }
    Options options = new Options().put("unordered", !ordered).put("priority", priority.ordinal());
    // In C, 0 means never.
    expiresAt.map(time -> TimeUnit.NANOSECONDS.convert(Duration.between(Instant.EPOCH, time)))
        .ifPresent(nanoseconds -> options.put("expires_at", Math.max(1, nanoseconds)));
    headers.forEach(header -> options.append("headers", header.toOptions()));
    return options.encode();
  }
}
