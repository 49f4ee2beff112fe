# Lanes: placement, sessions and idle cost

A group hashes its keys over a fixed number of lanes, and places the lanes on the members of a list. [lanes.md](../docs/contributors/lanes.md) has the rules.
