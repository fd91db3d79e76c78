# A drawn race started students next to its finish

**Found by** an independent browser test: with one start 15 m from the finish, 24 students began as near as 1.6 m.

**Cause.** Further students begin near a start unless the scene has a `rover_area`. The editor's empty floor replaced the generator's starts, but inherited its area.

**Fix.** The editor's empty floor has no `rover_area`. A scene that was downloaded earlier keeps its own until that field is deleted.

**Failed attempt.** Any document that listed `rover_starts` inherited no area. An independent test found that this changed documents of 0.4.0: 3 of 8 students in `sumo` began outside the ring.
`SceneExport.ListedStartsKeepTheRoverAreaOfTheKind` tests that.

**Test.** "The students beyond a race's one drawn start begin near it" in `scene_editor.test.js`.
