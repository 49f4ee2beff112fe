package org.pullwire;

/**
 * How a receiver treats one sender name.
 *
 * @param weight the share of a contended link and of contended memory, from 1 to 1000
 * @param rateCap in wire bytes per second; 0 is unlimited
 * @param memoryQuota the bound on unsettled bytes; 0 is unlimited
 * @param paused whether no further message is admitted
 */
public record SenderPolicy(int weight, long rateCap, long memoryQuota, boolean paused) {
  Options toOptions() {
    return new Options().put("weight", weight).put("rate_cap", rateCap)
        .put("memory_quota", memoryQuota).put("paused", paused);
  }
}
