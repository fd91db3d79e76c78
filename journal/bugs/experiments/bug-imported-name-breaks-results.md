# An imported name that was not UTF-8 made the results invalid JSON

**Found by.** A review.

**Cause.** A checkpoint's names are bytes, and the results, unlike the other responses, have a writer of their own that copied them.

**Fix.** Their JSON and CSV have U+FFFD in place of each invalid byte. Imports still accept such names, because stored ones must keep loading.

**Test.** `MatchTest.ResultsAreValidUtf8WhateverAnImportedNameHolds`.
