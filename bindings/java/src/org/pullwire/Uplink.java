package org.pullwire;

/**
 * One way out of the host. With both strings empty, the routing table decides.
 *
 * @param backup whether it carries payload only while no other uplink works
 */
public record Uplink(String interfaceName, String localAddress, boolean backup) {
  public static Uplink ofInterface(String interfaceName) {
    return new Uplink(interfaceName, "", false);
  }

  public static Uplink ofLocalAddress(String localAddress) {
    return new Uplink("", localAddress, false);
  }

  public Uplink asBackup() {
    return new Uplink(interfaceName, localAddress, true);
  }

  Options toOptions() {
    return new Options().put("interface_name", interfaceName).put("local_address", localAddress)
        .put("backup", backup);
  }
}
