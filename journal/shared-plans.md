# Plans projected from one wide plan of each asker

## Problem

At 800 peers of `hard`, 47 to 86% of the first 20,000 queries bring a new root goal, and its search makes 41,000 rewritings on average. Nearly all differ from the asker's earlier ones only in their columns, and in which of those must have a value.
