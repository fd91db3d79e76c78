# Some valid programs differ in the page from the SDKs (open)

**Found by** independent browser tests. `dict(key=value)` and `**keywords` lost their order, a recursive search exceeds the recursion limit, and JavaScript lacked `arena.waitForInputDeadline()`.

**Cause.** MicroPython passes keyword arguments in a hash table and has a lower recursion limit than CPython. The `arena` of a program is a separate class without that method.

**Fix.** The page forwards that method. In a program with `**keywords` or `dict(key=value)`, each call records its names as it evaluates its arguments, and the callee orders its table by the
latest record. A lambda has no statement for that, and a generator runs it too late. `print(*d)` had also counted as a use that ignores the order.

**Failed attempt.** A `pystack` of 65,536 words instead of 2,048 left the depth at 151 with a wait and 156 without, so the limit is probably that of the C stack, which the npm build fixes.
Running nested coroutines from a list would help only functions that wait, and was not built.

**Tests.** "keyword arguments keep their order" in `python_corpus.txt`, and "JavaScript can wait for the input deadline" in `web_languages.test.js`.
Expected to fail: "a function that waits recurses 500 deep" in `python_corpus.test.js`.
