package org.pullwire;

import java.time.Instant;

/** The conditions of an endpoint that need an operator. */
public record HealthStatistics(
    Instant certificateExpiryTime,
    boolean storageFailing,
    long storageFaults,
    long failingDeliveries) {}
