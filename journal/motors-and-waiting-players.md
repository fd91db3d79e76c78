# Motors in the view, and where a waiting player stands

Both showed in screenshots of the lesson pages.

**A motor looked like a hinge,** because a view's joint has only its kind and anchors.

| Option | Result |
|---|---|
| A further joint kind | Changes codec version 2, which existing clients decode |
| `GET /objects` from the page | Replays the arena on a gateway for each change, and is closed to spectators |
| An extension with the motors' ids | Chosen. Old clients ignore it, and it costs nothing in an arena without motors |

The list is computed again only in a tick that adds or removes a motor, and is then sent whole: about a byte per motor. It must be a function of the hashed
state, or a rebuilt replica would send another trailer and be fenced. The frozen engines report no `set_motor`, so they list nothing, and the tick of the upgrade
computes the list. `MotorList.*` compares each tick with a rebuilt replica. `tests/cost` did not move.

**A late joiner of a sumo round stood in the ring,** as an obstacle that cannot move.

| Option | Result |
|---|---|
| No rover until the next round | A join waits for its rover, in both SDKs |
| The template's `rover_area` outside the ring | The 17th student of the lobby would start outside too |
| A scene field for a waiting area | Every scene's author would have to know of it |
| The first free position on the lower or upper edge of `bounds` | Chosen. The rover keeps its ordinary start for the next round |

The sumo template has room for 36 such rovers; further ones stand at their starts.
