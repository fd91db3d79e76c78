# Some valid programs differ in the page from the SDKs (open)

**Found by** independent browser tests. `dict(key=value)` and `**keywords` lose their order, a recursive search exceeds the recursion limit, and JavaScript lacks `arena.waitForInputDeadline()`.

**Cause.** MicroPython passes keyword arguments in a hash table and has a lower recursion limit than CPython. The `arena` of a program is a separate class without that method.

**Expected failure.** The `todo` tests of `python_corpus.test.js`, and "JavaScript can wait for the input deadline" in `web_languages.test.js`.
