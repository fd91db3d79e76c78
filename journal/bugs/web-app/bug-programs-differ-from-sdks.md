# Some valid programs differ in the page from the SDKs (open)

**Found by** independent browser tests. `dict(key=value)` and `**keywords` lost their order, a recursive search exceeds the recursion limit, and JavaScript lacked `arena.waitForInputDeadline()`.

**Cause.** MicroPython passes keyword arguments in a hash table and has a lower recursion limit than CPython. The `arena` of a program is a separate class without that method.

**Fix.** The page forwards that method. In a program with `**keywords` or `dict(key=value)`, each call records its names as it evaluates its arguments, and the callee orders its table by the
latest record. A lambda has no statement for that, and a generator runs it too late. `print(*d)` had also counted as a use that ignores the order.

**Regression.** An independent test found that `**keywords` printed as `OrderedDict` after a `pop()`, `return` or `**`, and that recursion through it failed at depth 98 instead of 112, because
recording enlarges each frame. Now a function orders them only if it iterates them or does nothing but forward them, and the `pystack` has 4,096 words instead of 2,048 (depth 132).
Keywords that are returned or stored keep MicroPython's order. The corpus's worker had dropped the runtime's options, `pystack` included, and now passes them.

**Failed attempt.** A larger `pystack` leaves the depth of a plain function at about 150, so that limit is probably the C stack's, which the npm build fixes.
Running nested coroutines from a list would help only functions that wait, and was not built.

**Tests.** The three programs about "keyword arguments" in `python_corpus.txt`, and "JavaScript can wait for the input deadline" in `web_languages.test.js`.
Expected to fail: "a function that waits recurses 500 deep" in `python_corpus.test.js`.
