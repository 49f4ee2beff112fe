# Goodput past a group's capacity

## Question

Does a group deliver at its capacity when it is offered more, and does it recover?

**At the limit of its members' CPUs or links, yes. At the limit of its database, not yet.** Simulated, a full database keeps 84 to 106% of its nominal rate, but drains continue and flag up to 16% of the messages.
A real PostgreSQL server on a quarter of a CPU did not recover with either build, and gateways still leave members for its slowness.

## Method

[The overload benchmark](../../docs/contributors/overload-benchmark.md) defines the cases and columns. Each cell is one run with seed 11, of the old and then the new build.
The old build is `8a219a2` with the lab's cost model added. The new one is a development build of `b2fb40c4`, made a few minutes before that commit. It lacks the last edit of a dozen lines in `sender_connection_moves.cpp`, and some unrelated commits.
The rules were tuned on the topology `default`. "Never" means not within the run. The fault cases offer 80%, so that is their best goodput.

## Simulated

No run had a violation. In `links`, the old rules did no harm, and the number of drains is unchanged.

### Topology `default`

| Limit | Case | Goodput, % | Lowest 2 s, % | Recovery, s | Takeovers for slowness | Drains | Flagged, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| member-cpu | 1 | 56 → 85 | 31 → 79 | never → 4 | 59 → 0 | 961 → 84 | 0.5 → 0.0 |
| member-cpu | 1.25 | 55 → 89 | 27 → 82 | 18 → 12 | 60 → 0 | 1,018 → 123 | 0.4 → 0.0 |
| member-cpu | 1.5 | 46 → 88 | 20 → 79 | 24 → 17 | 40 → 0 | 1,091 → 218 | 0.4 → 0.0 |
| member-cpu | 2 | 35 → 89 | 14 → 80 | never → 24 | 66 → 0 | 1,279 → 340 | 0.5 → 0.0 |
| member-cpu | member-loss | 60 → 76 | 44 → 68 | 14 → 4 | 36 → 0 | 712 → 153 | 0.4 → 0.1 |
| member-cpu | database-pause | 79 → 79 | 46 → 43 | 3 → 0 | 1 → 0 | 603 → 99 | 0.5 → 0.0 |
| links | 1 | 96 → 96 | 94 → 94 | 1 → 1 | 0 → 0 | 838 → 829 | 0.0 → 0.0 |
| links | 1.25 | 99 → 100 | 95 → 95 | 4 → 4 | 0 → 0 | 863 → 869 | 0.0 → 0.0 |
| links | 1.5 | 99 → 100 | 95 → 96 | 9 → 9 | 0 → 0 | 911 → 919 | 0.0 → 0.0 |
| links | 2 | 101 → 102 | 97 → 99 | 18 → 18 | 0 → 0 | 1,003 → 1,003 | 0.0 → 0.0 |
| links | member-loss | 80 → 80 | 78 → 77 | 0 → 0 | 0 → 0 | 842 → 877 | 0.1 → 0.3 |
| links | database-pause | 80 → 80 | 40 → 40 | 0 → 0 | 0 → 0 | 714 → 717 | 0.0 → 0.0 |
| database | 1 | 68 → 87 | 49 → 80 | never → 7 | 717 → 0 | 685 → 279 | 22.2 → 3.3 |
| database | 1.25 | 70 → 92 | 46 → 81 | never → 16 | 544 → 0 | 758 → 563 | 25.1 → 5.4 |
| database | 1.5 | 72 → 91 | 48 → 79 | never → never | 524 → 0 | 709 → 727 | 30.7 → 10.2 |
| database | 2 | 73 → 90 | 46 → 69 | never → never | 254 → 0 | 596 → 959 | 26.7 → 15.6 |
| database | member-loss | 68 → 75 | 51 → 58 | 15 → 2 | 348 → 0 | 369 → 238 | 9.0 → 1.9 |
| database | database-pause | 62 → 70 | 12 → 14 | 5 → 4 | 51 → 0 | 100 → 170 | 13.0 → 11.1 |

### Topology `uneven`

| Limit | Case | Goodput, % | Lowest 2 s, % | Recovery, s | Takeovers for slowness | Drains | Flagged, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| member-cpu | 1 | 62 → 91 | 40 → 80 | never → 3 | 0 → 0 | 341 → 82 | 0.2 → 0.0 |
| member-cpu | 1.25 | 56 → 101 | 36 → 88 | never → 7 | 0 → 0 | 394 → 106 | 0.3 → 0.0 |
| member-cpu | 1.5 | 62 → 95 | 31 → 83 | never → 11 | 0 → 0 | 464 → 127 | 0.7 → 0.0 |
| member-cpu | 2 | 42 → 98 | 22 → 84 | never → 19 | 4 → 0 | 654 → 76 | 1.1 → 1.9 |
| member-cpu | member-loss | 53 → 61 | 40 → 42 | never → 6 | 22 → 0 | 410 → 208 | 1.1 → 0.2 |
| member-cpu | database-pause | 75 → 80 | 38 → 43 | 3 → 0 | 0 → 0 | 266 → 44 | 0.0 → 0.0 |
| links | 1 | 96 → 96 | 93 → 95 | 1 → 1 | 0 → 0 | 422 → 407 | 0.0 → 0.0 |
| links | 1.25 | 100 → 100 | 90 → 92 | 6 → 5 | 0 → 0 | 459 → 461 | 0.0 → 0.0 |
| links | 1.5 | 99 → 100 | 93 → 94 | 10 → 9 | 0 → 0 | 501 → 509 | 0.0 → 0.0 |
| links | 2 | 101 → 102 | 92 → 93 | 20 → 18 | 0 → 0 | 562 → 561 | 0.0 → 0.0 |
| links | member-loss | 78 → 78 | 75 → 75 | 0 → 0 | 0 → 0 | 516 → 510 | 0.1 → 0.3 |
| links | database-pause | 78 → 78 | 38 → 39 | 0 → 0 | 0 → 0 | 380 → 376 | 0.0 → 0.0 |
| database | 1 | 86 → 84 | 69 → 68 | 5 → 7 | 61 → 0 | 227 → 340 | 9.4 → 6.7 |
| database | 1.25 | 80 → 96 | 50 → 73 | never → 8 | 100 → 0 | 1,478 → 242 | 27.9 → 3.0 |
| database | 1.5 | 86 → 95 | 61 → 79 | never → 15 | 214 → 0 | 1,414 → 411 | 39.1 → 7.8 |
| database | 2 | 86 → 89 | 66 → 69 | 27 → 27 | 0 → 0 | 328 → 376 | 11.9 → 13.6 |
| database | member-loss | 76 → 77 | 61 → 66 | 1 → 1 | 0 → 0 | 203 → 178 | 2.3 → 1.3 |
| database | database-pause | 72 → 73 | 19 → 20 | 2 → 3 | 0 → 0 | 93 → 125 | 9.2 → 10.8 |

### Topology `small`

| Limit | Case | Goodput, % | Lowest 2 s, % | Recovery, s | Takeovers for slowness | Drains | Flagged, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| member-cpu | 1 | 78 → 98 | 64 → 94 | 5 → 1 | 0 → 0 | 117 → 48 | 0.4 → 0.0 |
| member-cpu | 1.25 | 111 → 119 | 102 → 113 | 6 → 1 | 7 → 0 | 101 → 0 | 0.5 → 0.0 |
| member-cpu | 1.5 | 114 → 126 | 101 → 112 | 10 → 5 | 2 → 0 | 121 → 18 | 1.6 → 0.0 |
| member-cpu | 2 | 113 → 138 | 97 → 124 | 16 → 9 | 0 → 0 | 59 → 42 | 2.1 → 0.5 |
| member-cpu | member-loss | 64 → 72 | 50 → 53 | 6 → 3 | 6 → 0 | 133 → 49 | 0.2 → 0.4 |
| member-cpu | database-pause | 84 → 80 | 39 → 43 | 0 → 0 | 7 → 0 | 55 → 0 | 1.2 → 0.0 |
| links | 1 | 96 → 93 | 91 → 89 | 1 → 1 | 0 → 0 | 62 → 68 | 0.0 → 0.0 |
| links | 1.25 | 97 → 99 | 92 → 94 | 5 → 5 | 0 → 0 | 78 → 80 | 0.0 → 0.0 |
| links | 1.5 | 97 → 98 | 89 → 90 | 14 → 12 | 0 → 0 | 58 → 92 | 0.0 → 0.0 |
| links | 2 | 100 → 99 | 95 → 94 | 26 → 20 | 0 → 0 | 58 → 84 | 0.0 → 0.0 |
| links | member-loss | 76 → 75 | 65 → 64 | 2 → 2 | 0 → 0 | 105 → 96 | 0.1 → 0.3 |
| links | database-pause | 80 → 80 | 42 → 42 | 0 → 0 | 0 → 0 | 60 → 66 | 0.0 → 0.0 |
| database | 1 | 90 → 98 | 73 → 86 | 3 → 0 | 0 → 0 | 187 → 99 | 6.9 → 1.1 |
| database | 1.25 | 98 → 104 | 88 → 97 | 4 → 4 | 0 → 0 | 130 → 93 | 7.3 → 1.4 |
| database | 1.5 | 102 → 105 | 93 → 100 | 9 → 10 | 0 → 0 | 142 → 173 | 10.6 → 5.4 |
| database | 2 | 106 → 106 | 100 → 96 | 16 → 16 | 0 → 0 | 89 → 159 | 3.1 → 6.6 |
| database | member-loss | 80 → 78 | 69 → 69 | 0 → 0 | 0 → 0 | 100 → 98 | 1.4 → 1.3 |
| database | database-pause | 74 → 74 | 26 → 26 | 1 → 1 | 0 → 0 | 77 → 103 | 8.8 → 9.5 |

A database pause of 1.5 s flags about a tenth of the messages in `database.toml`, whose outboxes are durable. The old build flagged as many.

**Twenty minutes without a fault** (`busy-members.toml`, seed 21): 137 → 0 takeovers for slowness, 164 → 262 drains, and a p99 of 467 → 513 ms. The target of no move for slowness holds for takeovers. The summary cannot tell
a drain for slowness from one for the width, and the widening needs only about 40, so most of those drains are probably moves and returns.

## Real sockets

Case `1.5` on the topology `default`, with outboxes in memory, 34 s of load and 5 s to drain. The host was shared, and runs with `*` are invalid by lateness. Runs that ended with a backlog have violations;
in the one run whose kinds were read, the last, all were `no_outcome`.

| Limit | Build | Goodput, % | Lowest 2 s, % | Recovery, s | Takeovers for slowness | Drains | Other reconnects | Flagged, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| member-cpu | Old* | 53 | 18 | never | 835 | 397 | 2 | 53 |
| | `b1a6673d`* | 113 | 92 | 13 | 0 | 598 | 0 | 39 |
| | New | 123 | 108 | never | 0 | 434 | 0 | 24 |
| links | Old* | 88; 98 | 71; 92 | 13; 9 | 0 | 923; 914 | 3; 0 | 2.9; 0 |
| | `b1a6673d`*, with the emulator 1.2 s late | 61 | 28 | never | 5 | 959 | 0 | 19 |
| | New | 100 | 98 | 8 | 0 | 904 | 0 | 0 |
| database | Old | 72 | 59 | never | 263 | 561 | 1,289 | 4.4 |
| | `b1a6673d`* | 60 | 36 | never | 132 | 212 | 1,042 | 35 |
| | New | 27; 86 | 16; 55 | never | 26; 77 | 688; 183 | 47; 519 | 0.8; 22 |

In the database runs whose causes were read, all other reconnects were for the store. At `b1a6673d`, workers could not connect within `connect_timeout`, so their members reported an outage. The simulator has no such timeouts.
The new build confirmed almost nothing in the first 6 s of its second run, as the old one did, and only about 6,500 messages/s after the step. Its first run was not traced.
