# A struck linkage can end with a joint over 2 cm open (open)

**Found by** a sweep of random linkages. In engine 5, seeds 30, 156 and 709310 end with gaps of 2.9, 3.2 and 3.6 cm.

**Cause.** The joints of a linkage that is part of a pile are soft ([energy-reserve](../../energy-reserve.md#stalls)).

**Expected failure.** `Approximation.StruckLinkageEndsWithAnOpenJoint`. A stalled step has none: neither the ten seeds that once stalled nor seeds 1 to 156 have one in engine 5.
