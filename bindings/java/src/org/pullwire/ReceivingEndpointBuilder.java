package org.pullwire;

import java.util.Objects;
import java.util.function.Predicate;

/** The options of a receiver and of a consumer. Rates are in bytes per second. */
public abstract class ReceivingEndpointBuilder<B extends ReceivingEndpointBuilder<B>>
    extends EndpointBuilder<B> {
  Predicate<String> authorizer;

  ReceivingEndpointBuilder(Credentials credentials) {
    super(credentials);
  }

  /** Adds addresses, as "address:port" or "[ipv6]:port". Port 0 picks a free port. */
  public B listen(String... addresses) {
    options.appendAll("listen", addresses);
    return self();
  }

  /**
   * Decides whether a verified sender name may connect. It is called from several threads, at each
   * handshake and every few seconds. An exception refuses the sender. By default, all may connect.
   */
  public B authorize(Predicate<String> isAllowed) {
    authorizer = Objects.requireNonNull(isAllowed, "isAllowed");
    return self();
  }

  /** The share of the ingress link, as a first estimate and a ceiling. Measured by default. */
  public B linkRate(long bytesPerSecond) {
    options.put("link_rate", bytesPerSecond);
    return self();
  }

  /** The share of the buffer in front of that link. Estimated by default. */
  public B linkBuffer(long byteCount) {
    options.put("link_buffer", byteCount);
    return self();
  }

  /** Bounds partial, queued and unsettled messages. The default is 256 MiB. */
  public B memoryBudget(long byteCount) {
    options.put("memory_budget", byteCount);
    return self();
  }

  /** What all idle senders together may send without asking. Here, 0 means nothing. */
  public B standingCredit(long byteCount) {
    options.put("has_standing_credit", true).put("standing_credit", byteCount);
    return self();
  }

  /** At most 64. The default follows from the link rate and the cores. */
  public B ioThreads(int count) {
    options.put("io_threads", count);
    return self();
  }

  public B maxConnections(int count) {
    options.put("max_connections", count);
    return self();
  }

  /** Rejects a message that was released or has failed this often. Unlimited by default. */
  public B maxDeliveryCount(int count) {
    options.put("max_delivery_count", count);
    return self();
  }

  /** From 0 to 255. It appears in each packet, for a load balancer. */
  public B serverId(int value) {
    options.put("server_id", value);
    return self();
  }

  /** Adds headers that the application understands; see {@link Header#mustUnderstand}. */
  public B knownHeaders(String... names) {
    options.appendAll("known_headers", names);
    return self();
  }

  /**
   * Joins the member list of a group, which needs receipts in a database.
   *
   * @param groupName the name in the senders' {@link GroupOptions}
   * @param addresses where the senders reach this receiver; by default, the bound addresses
   */
  public B joinGroup(String groupName, String... addresses) {
    options.put("member_group_name", groupName).appendAll("member_addresses", addresses);
    return self();
  }

  /** Its share of the group's lanes, from 1 to 1000. A member that is listed keeps its weight. */
  public B memberWeight(int weight) {
    options.put("member_weight", weight);
    return self();
  }

  /** Declares that the ingress link trims or drops unscheduled packets first. */
  public B ingressRule(boolean value) {
    options.put("ingress_rule", value);
    return self();
  }
}
