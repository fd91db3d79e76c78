# Practice ran the old engine of an upgraded arena

**Found.** By an independent fault test. In a fork of an experiment of 0.1.0, `drag`, `joint` and `return_rover` worked live and were `invalid` in a simulation of `GET /scene`.

**Cause.** A world keeps its scene's bytes across an engine upgrade, and those name the first version. `GET /scene` returned them unchanged.

**Fix.** The gateway encodes the scene anew with the world's present version. Stored scenes and hashes stay as they are.

**Cost.** One decoding and encoding per load, in the background.

**Test.** `ReplayEndpoints.SceneOfAnUpgradedArenaHasItsPresentEngineVersion`.
