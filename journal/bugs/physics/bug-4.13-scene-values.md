# A scene's values were changed silently

**Found by.** An independent test of the world, on a real cluster. An independent test of the operator's tools found the
length, the NUL byte and the line numbers.

**How it showed.** A disc at 50 rad/s turned at 30. A spring with `"length": 0` got its initial distance. Text after a
NUL byte was ignored, and with CR line ends every error named line 1.

**Cause.** Validation did not know the cap on the rim speed, zero stood for an omitted length, and the JSON library ends
at a NUL.

**Fix.** New scenes with such values are refused, as are spawn commands with excess spin. Stored ones load as before. CR
counts as a line end.

**Test.** `WorldProperty.ExcessSpinIsRefusedUnlessItIsStored` and
`SceneText.ZeroLengthAndNulByteAreRefusedWithTheirLine`.

**Cost.** Engine version 3.
