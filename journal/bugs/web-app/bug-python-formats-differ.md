# The page's Python rounded, padded and changed case differently from CPython

**Found by** independent browser tests, and a comparison of 110 lines of beginners' expressions with CPython. `round(0.45, 1)` was 0.4, `f"{2.5:.0f}"` was 3, `f"{3.14159265:10}"` lost digits,
`f"{x:,.2f}"` its separators, "José" became "JOSé" and was padded by bytes, and `print(["José"])` showed `'Jos\xe9'`. A loop that deleted from its dictionary skipped keys, and a search for a list
in a dictionary was false; both are errors in CPython.

**Fix.** `_formats.py` replaces `round()`, and gives the type `str` another table of methods, through its address. So `str.upper` as a key and f-strings, which compile to `str.format()`, need no rewriting.
Only `"literal" % values` is rewritten, and loops and searches on a dictionary's name. The interpreter's `repr()` is patched to copy characters above U+00A0, also the few invisible ones that CPython escapes.

**Result.** Of 20,000 random values in each of `round()` and `%`, one differed, in its 16th digit. Random specs still differ with zero padding and separators together, and many that CPython refuses are accepted.

**Cost.** On loaded cores, an iteration with `round(x, 2)` takes 6 to 9 µs instead of 4, with an f-string of two specs 40 to 60 µs instead of 6, and with `isalpha()` and `upper()` 10 µs instead of 5. Sorts and
dictionaries did not change. Replacing `format()` in every program lowered the depth of a recursive `__str__()` with an f-string from 71 to 41, so only a program with a spec gets it.

**Not fixed.** `range` and `bool` have their operators in C, where no table of methods reaches them. Hashing each key in the interpreter would refuse a range, which is a valid key.

**Regression.** An independent browser test found that `"{0} {:d}"` mixed numbered and automatic fields, and that `"{0[1]:.1f}"` raised `KeyError`. They raise `ValueError` and `NotImplementedError` again.
CPython formats the second.

**Tests.** The programs of `python_corpus.txt` from "round() and formats round a float's exact value" on.
