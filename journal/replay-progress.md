# Telling when a replay is complete

After a promotion, an operator must know when the database has every delivered message. The store cannot tell that by itself: only each gateway knows what it has confirmed.

## Decision

A gateway's report has the lowest generation of its connections, and the number of reopened messages. A replay is complete when that generation is the store's and that number is 0.
The replica has the reports from before the failover, so an offline gateway shows as `not started` without any further state.

| Rule | Without it |
| --- | --- |
| The lowest generation counts, over all connections that have attached. | The first lane that attaches would make the whole outbox look complete. |
| A connection that the gateway has not opened again counts while it has retained messages. | Its messages would be missing behind a `complete`. |
| A generation counts only after the store has accepted an attach. | The sender stores the generation at the refusal, and the store writes the losses at the next attach. `store losses` could be empty after `complete`. |
| The store's generation is read after the reports. | A promotion during the listing would be missed. |
| The start and the end of a replay are reported at the next full poll. | Each would take up to 10 s more. |

Reporting every second during a replay was not built. The reports of 10,000 idle gateways take 0.07 cores of the server at one in 30 s, so that would add about 2 cores just when the database applies the replay.

## The replay window

`replay_window` is the time since the newest outcome that is not retained, and at most the retention. The age of the oldest retained message was the first idea. It is 0 for an idle gateway, which can replay
everything, so no alert could use it.

## `pullwire send`

The command sets `max_size` to 64 MiB, because files wait in their spool. A quarter of that would have retained 16 MiB. With `--retention` it therefore raises `max_size`, and bounds its pending parts by itself.

A run without files ended before its attach, so a gateway that runs from cron would have replayed only with its next file. It now waits for the attach if it has retained messages.

## A wrong guess

The bindings' tests restore a backup by SQL. At first they restored `pullwire_rows` without `pullwire_keys`, and the gateway's report never appeared. That looked like a lost report, but each write failed on the stale key.
