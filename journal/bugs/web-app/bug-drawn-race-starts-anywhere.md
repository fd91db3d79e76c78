# A drawn race started students next to its finish

**Found by** an independent browser test: with one start 15 m from the finish, 24 students began as near as 1.6 m.

**Cause.** Further students begin near a start unless the scene has a `rover_area`. The editor's empty floor replaced the generator's starts, but inherited its area.

**Fix.** A document that lists `rover_starts` inherits no area. A scene that was downloaded earlier keeps its `rover_area` until that field is deleted.

**Test.** "The students beyond a race's one drawn start begin near it" in `scene_editor.test.js`.
