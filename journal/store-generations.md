# Generations of a receipt store

A promotion writes one row, and each attach compares its generation with the outbox's. [The rules](../docs/contributors/store-generations.md) have their own page.

**Problem.** A failover to a replica that was 2 s late lost 806 delivered batches. The first attach wrote `forgotten` for them, which no replay can undo, and every connection then waited for its own acknowledgement.

## Ending the ownerships

| Option | Cost | Result |
| --- | --- | --- |
| Rewrite every connection row | One locked write and one recall for each connection, in many transactions that compete with the attaches | Not built |
| Add the generation to the incarnation in SQL | A lookup in `pullwire_append_entry`, which must take no snapshot or predicate lock; nothing for other stores | Not built |
| Combine it with the incarnation in the library, and close the logs | One more key in each read that already compares an ownership; nothing in a consumer's commit | Chosen |

A store in memory skips its writes in place once it has a generation, so that path reads no further row.

These times are from one run on PostgreSQL 15 without `fsync`, with one client, batches of 256, and a load average of 65 on 32 cores. Each connection had one unfolded claim in one of 16 logs, and two lost messages.

| Step | 4,800 connections | 200,000 connections |
| --- | --- | --- |
| A first attach of each, for comparison | 0.27 s | 12 s |
| The promotion | 0.035 s | 0.045 s |
| The refused attaches | 0.48 s | 100 s |
| The accepted attaches, with loss rows | 0.40 s | 21 s |
| Listing the losses | 0.03 s | 1.1 s |
| Acknowledging them | 0.09 s | 3.7 s |

The refused attaches are the first to recall the logs, and each batch decodes all unfolded entries again. That probably explains the 100 s; it was not profiled. Any failover has this cost, a group divides it among its
members, and a surviving worker ends it by retiring its log. The promotion does not fold the logs itself, since a fold locks the connections that are attaching.

## One comparison

The first design sent the store's verdict runs in the refusal, for the sender to compare with its retained outcomes. That would have been a second comparison beside the verdict summary's.
The refusal has the result of the existing comparison instead, which became a pure function. The price is that a verdict which differs is found only among the summary's latest 128 ranges.

Another proposal accepted an attach at a higher generation at once if nothing had to be reopened, and restated rejections in a frame of their own. It saved one attach for an idle connection.
It was dropped because the sender would have had to follow a discard while it was attached, and because a cancellation already keeps a rejected message from taking effect.

## The command

`store promote` without an option stays, for a dump or a `pg_upgrade`. Requiring an option would have turned the timeline check on for users who only moved their database, and their next automatic failover would have been an outage.

A repeated promotion takes a new generation instead of doing nothing. A volume snapshot has its original's identity, so the command cannot know that nothing has happened since the last one.

## What went wrong

- **A rejected message took effect.** A receiver kept the payloads of a fenced ownership, to spare the sender a retransmission. Another receiver had rejected one of them, the failover lost that verdict,
  and the sender reopened the message as a cancellation. The first receiver handed its payload over before the cancellation arrived. The simulator's seed 9000000006986 found it.
- **A purge deleted a damaged stream row.** The stream then looked like one that a replica lacks, so a promotion would have applied its retained messages twice. The purge now leaves an empty row.
- **A sender without retention could attach before the first promotion.** Its report then blocked the connection although the operator had decided. Found by reading; the next attach now takes that report over.
