# Bugs

Each entry records one bug: how it showed, its cause, the fix with its cost and failed attempts, and its test.
Entries refer to each other by file name, which is unique in the journal.

| Area | Subject |
|---|---|
| [access](access/README.md) | Tokens, keys, links, revocations and quotas |
| [backup](backup/README.md) | Backup, restore and merge |
| [clients](clients/README.md) | The client core and the SDKs |
| [experiments](experiments/README.md) | Saves, exports, imports, forks and retention |
| [log-and-storage](log-and-storage/README.md) | Consensus, recovery, upgrades, blobs and disks |
| [operations](operations/README.md) | Certificates, the proxy, alerts, drains and the command line |
| [physics](physics/README.md) | The stepper, the world and scenes |
| [requests](requests/README.md) | HTTP requests, commands and the cluster map |
| [routers](routers/README.md) | Fan-out, viewers and relays |
| [simulators](simulators/README.md) | Replicas, suspension and admission |
| [tests](tests/README.md) | Tests and documents |
| [web-app](web-app/README.md) | The web app and its code panel |
