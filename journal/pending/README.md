# Pending work

Patches that have not passed the checks. Apply one with `git apply --3way`, and delete it once it is merged.

| Patch | State |
|---|---|
| `projection-travel` | Limits how far a joint projection moves a body, because queries assume 2 m per step. No test shows the need |
