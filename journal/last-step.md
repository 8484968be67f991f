# The last step without a subquery

## Problem

At 800 peers of `hard`, half of a coordinator's CPU time went to the step from a search's goals at a member to its stored rows. For each plan and candidate member, the goals were
unfolded, minimized and pruned by containment, and then evaluated on about two records. Most of those steps were a plan's first at that member, so a cache did not help.

## Design

The search's goals run on the member's records as they are. Each factor is compiled once for the member, and the goals are compared by the values that they give a record.
