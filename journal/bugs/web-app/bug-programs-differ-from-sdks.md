# Some valid programs differ in the page from the SDKs (open)

**Found by** independent browser tests. `dict(key=value)` and `**keywords` lost their order, a recursive search exceeds the recursion limit, and JavaScript lacked `arena.waitForInputDeadline()`.

**Cause.** MicroPython passes keyword arguments in a hash table and has a lower recursion limit than CPython. The `arena` of a program is a separate class without that method.

**Fix.** The page forwards that method. Every dictionary of the interpreter is now ordered, so the rewriter no longer records keyword arguments or converts operands;
[beginners-api.md](../../beginners-api.md#python-without-await) has the attempts. The `pystack` has 4,096 words instead of 2,048.

**Later finds.** An independent test showed that a loop over a `defaultdict` never ended, that `reversed()` of a dictionary gave its values, and that `round(8.2, 1)` printed
16 digits. The first is now an error with its line: as a subclass of `dict`, it would make `dict(counts)` take its keys for entries. The others are corrected. For the digits, a wrapper of `print()`
missed f-strings and lists, so the interpreter is patched: of 180,178 floats, 94 instead of 4,649 print differently from CPython, none of them short, and all read back equal. A count or a word boundary in a regular expression, which never matched, is now an error.

The check for unhashable keys refused a `range`, which MicroPython cannot hash, and the hash table's factory took `dict(entries=3)` for its own parameter. Both are corrected.
A further independent test showed that the check still refused a range within a tuple, so it now checks a tuple's items one by one.

**Open.** The rest of MicroPython's library differs in ways that no list can exhaust. Only CPython would end that, at 6.4 MB instead of 0.25 MB for each student.

**Failed attempt.** A larger `pystack` leaves the depth of a plain function at about 150, so that limit is probably the C stack's, which the npm build fixes.
Running nested coroutines from a list would help only functions that wait, and was not built.

**Tests.** The programs about keyword arguments, dictionaries and order in `python_corpus.txt`, and "JavaScript can wait for the input deadline" in `web_languages.test.js`.
Expected to fail: "a function that waits recurses 500 deep" and five expressions in `python_corpus.test.js`.
