# Rules fired at once, or were accepted and never acted

**Found by.** Independent tests of the world and of the manual, and an independent browser test.

**How it showed.** "Eliminate at -3" eliminated everyone in the first step. A goal that scores for the ball's player was accepted in a scene without a gripper. A ball that was pushed into a depot showed "Delivery" and scored nothing.

**Cause.** Thresholds were compared with `>=` whatever their sign. Validation looked at one rule, not at the scene around it.

**Fix.** In engine 5, a negative threshold is reached from above, and a rule that lacks its player reports no event. A scene document is refused for a rule that can never act, or a threshold of 0. Stored scenes load as before.

**Test.** `ScoringTest.NegativeThresholdIsReachedFromAbove`, `ScoringTest.BodyThatNobodyGrippedAnnouncesNoScore` and `MatchDocument.RuleThatCannotActIsRefused`.

**Cost.** Engine version 5, and some documents that 0.4.0 accepted are refused.
