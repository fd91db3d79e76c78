# Python in the page skipped actions and printed "Finished."

Found by an independent browser test. An alias of `sleep`, a decorated function, `getattr(robot, name)` and `time.sleep_ms()` did not wait or act. A `for` loop
never saw a sensor change, a sensor in a variable hung a `while` loop, and some valid programs got a false SyntaxError.

The rewriter guessed from names which calls wait, and nothing noticed a wrong guess. Now a function that the rewriter has changed works for any caller, and a wait
that no caller awaits raises with its line. [beginners-api.md](../../beginners-api.md#python-without-await) has the options. The corpus also showed
that MicroPython iterated dictionaries, and sorted equal items, in another order than Python.

An independent test of that fix found two regressions. The ordered dictionaries were unequal to plain ones inside a list or a search, so comparisons now drop the
order, to a depth of six: a second test showed that unbounded copies overflow the stack on a cycle. A subclass with `__eq__` would be simpler, but was not tried, because MicroPython's built-in functions often accept only the exact type. And `StopIteration`
became a RuntimeError when it left a function with a loop, so a program that names it now gets a stand-in that its `except` clauses also match.

The costs: each iteration of a loop makes one further call, and a dictionary whose order matters is searched key by key.

Tests: `python_corpus.test.js`, which compares output, actions, step count and pose with CPython and the SDK, and `web_languages.test.js`.
