# Pending work

Patches that have not passed the checks. Apply one with `git apply --3way`, and delete it once it is merged.

| Patch | State |
|---|---|
