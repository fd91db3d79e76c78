# Cuts between roles: additions

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

On real processes with five members and TLS, a busy machine had shown 0.36 to 0.75 s. On 8 reserved cores, with `nft` dropping both
directions under one class of 6 students (`tickarena-bench run --url`), the slowest command took until its view or its acknowledgement:

| The leader is cut from | Runs | Slowest command, ms |
|---|---|---|
| All three simulators | 4 | 216 to 242 |
| The gateway of the class, whose clients were those of 0.1.0 | 4 | 240 to 289 |
| The router of the class | 2 | 95 to 101 |
