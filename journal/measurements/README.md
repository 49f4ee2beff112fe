# Measurements

Each page has the runs of one build, the worse and the invalid ones included. [docs/figures/](../../docs/figures/performance.md) has the current figures.

- [The baseline](baseline.md)
- [What the correctness fixes cost](cost-of-the-fixes.md)
- [What the delivery rules cost](cost-of-the-rules.md)
- [What closing the losses and wrong answers cost](cost-of-closing-losses.md)
- [What durability costs, and how fast a restart recovers](durable-measurements.md)
- [The final series](final-series.md)
- [The redesign on idle machines and on a cluster](fleet-on-real-machines.md)
- [The whole fleet: many machines, 10,000 gateways, 30 minutes](fleet-scale.md)
- [The PostgreSQL ledger on 15 machines, under power loss, partitions and pauses](ledger-under-faults.md)
- [Networks unlike the peak](other-networks.md)
- [The series after early rates](second-series.md)
- [The series after the receipt log](receipt-log-series.md)
- [The tail of the ledger scenarios](ledger-tail.md)
- [Making bursts and crashes valid runs](valid-runs.md)
- [Where the time goes in the main job](where-the-time-goes.md)
- [The full rate on several machines, with lanes](full-rate-with-lanes.md)
- [Tracing four missed targets](traced-targets.md)
- [Figures of earlier builds](earlier-figures.md)
- [The series of release 0.3.0](release-series.md)
- [The full rate on several machines, with admitted moves](full-rate-with-admitted-moves.md)
- [Goodput past a group's capacity](goodput-past-capacity.md)
