package org.pullwire;

/** Link credit in wire bytes. {@code granted} is the sum of the next five. */
public record CreditStatistics(
    long granted,
    long arrived,
    long lost,
    long writtenOff,
    long expired,
    long outstanding,
    long late) {}
