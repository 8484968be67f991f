# The MariaDB versions with a change token were chosen from memory

- **Found by:** the model that wrote [change tokens](../change-tokens.md), as a doubt.
- **Result:** Not reproduced, and unchanged. Debian and conda-forge have no server near the bounds, so none was run.
- **Evidence:** A model testing the connectors identified the change as MDEV-21923. MariaDB's changelog of Enterprise Server 11.4.7-4 and its release notes of 11.8.2-0 list it, and a third-party benchmark ties it to 10.11.12. That fits the bounds 10.11.12 and 11.8.2. No source was found for 11.4.6 itself.
