# Wide plans before the first query

## Problem

At 800 peers of `hard`, seed 165, searches were 69% of a coordinator's samples 60 s after a cold start, and half of the queries failed. Each asker paid three or four direct searches and then a wide one,
all under load, while the coordinators had been idle for the 150 s in which the members started.
