# Small packets kept a session alive that carried no data

- **Found by** independent testers (models) of the network and of the clients.
- **Symptom.** After UDP began to drop large packets, a session stayed `connected` and delivered nothing, if it had 8 UDP paths or
  a load balancer sent its TCP connection to another receiver.
- **Cause.** A TCP path needed a free path index, which the TCP paths of dead routes could take too. Nothing but silence or resets
  on all paths ended a session.
- **Fix.** If all 8 UDP paths have failed, one makes room for TCP. In general, a session ends with `network` once it has lost data
  for 4 s while each path is down or drops 1,200 bytes, or for 15 s with `udp_only`. The handshake then tries every route, and
  accepts whichever receiver answers.
- **Test.** `TcpPathTest.TcpReplacesOneOfEightUndersizedUdpPaths`, `TcpIsFoundAlthoughDeadUplinksTakeTheFreePaths`,
  `BlackHoleWithoutTcpIsReported` and `test_tcp_fallback_reaches_another_receiver`. Unlike its predecessor among the known issues,
  the last passes `--accept-lost-receipts`: the other receiver has another store, and rightly waits without it.
- **Cost.** If neither transport carries 1,200 bytes, the session's small messages stop too once a large one is stuck.
