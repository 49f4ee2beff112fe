# Metrics and the dissector

These choices were made by reasoning, except where a figure is given.

## Bounded labels

The question at night is which gateway is late, so the peer's name has to be a label, and 10,000
gateways with three paths would be 210,000 series per aggregator.

| Option | Result |
| --- | --- |
| No peer label | Cannot name the gateway |
| The N oldest at each scrape | Bounds one scrape, but not the set of series, and `for:` alerts flap as names enter and leave |
| The first N names, the rest merged | Chosen: a bound over the process's lifetime, and `(other)` still shows the greatest age |

N is 1,000, above the 600 of the main job. The limiter is one series with the current value as its label,
not seven. Addresses change with every NAT rebinding, so they are not labels.

`top` reads this endpoint, not a control socket. It needs no second protocol, and works on any
application that links the collector. It therefore shows no addresses, and only N names.

## Decrypting in Wireshark

Debian 12's Wireshark 4.0 gives Lua no cipher. A C plugin has to be rebuilt for every Wireshark
release, and a separate decrypting program loses the link between a frame and its packet. The dissector
has its own SHA-256 and AES-GCM in 170 lines of Lua. The price is speed: 1,526 packets (2 MB) take
10.6 s with keys and 0.6 s without, on a loaded machine.

The key log does not name sessions, because the secrets exist before the receiver assigns one. The
dissector finds a session's secret by trying each until the GCM tag verifies, so a capture needs no
handshake, and a wrong key is never shown as frames.

The frame layout is written twice, in C++ and in Lua. The test encodes every frame with the library's
own encoders, a distinct value in each field and a key update per packet, and compares what tshark
prints. It failed on the first merge that added a field to the window frame. It did not notice a new flag
of the data frame in the same merge, since no sample set it, so it now also compares the lists of flags
and frame types with the source.
