# One stalled transmit queue stopped all of a receiver's replies

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** No sender got a UDP reply, on any interface.
- **Cause.** A datagram counts against its socket's send buffer until it leaves the host, and all replies used the listener's
  socket.
- **Fix.** A reply that finds the buffer full leaves through a further socket on the same port, one for each output interface. The
  steering program gives those sockets no input.
- **Test.** `test_stalled_provider_does_not_block_other_replies`, for the second provider and the LAN.
- **Cost.** None until a buffer is full. A process that can no longer bind its port, having dropped a privilege, loses those
  replies as before.
