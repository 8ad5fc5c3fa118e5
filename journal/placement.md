# The placement planner

## Problem

Capacity should grow linearly to 64 nodes under Zipf load, so the busiest node must stay within about
a tenth of the mean. Bytes must fit, and each move copies a table. The planner is a pure function that
takes one step, and its tests iterate it on 2,400 tables of 1,000 GiB in all until nothing changes.

A node's burden is its squared share of the load plus a weight times its squared share of the bytes.
A shard moves from the most burdened node to the least if that lowers the sum.

## What failed

- **A weight equal to the utilization** left the busiest of 100 nodes 12.6% over the mean load: at half
  utilization, bytes vetoed the moves that load needed. With the cube of the utilization, and moves ranked
  as below, every size from 3 to 100 nodes is within 10%.
- **A 17th node caused 419 GB of copying, against a fair share of 134 GB.** I guessed that ranking
  moves by gain alone chose tables that were too large, and ranked them by gain for each byte. The test
  still failed. A trace showed the cause: the planner kept no state, so it took the extra copy of a move
  in progress for an existing copy, and hysteresis then kept it. Each move of a hot table added a
  replica. The leader now remembers the source of each move, and the test's limit of two shares holds.
