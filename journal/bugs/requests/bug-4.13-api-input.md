# The API accepted repeated fields and a `typ` that is no string

**Found.** By an independent test of the HTTP API. A scene object with a repeated field, and a token with a
list as its `typ`, were accepted.

**Cause.** The JSON parser keeps the last of two fields, and the header reader's type error was never
examined.

**Fix.** Every request body is checked for repeated fields, and the reader's status is checked.

**Test.** `InputTest` in tests/regression/test_api_requests.py.

**Cost.** A body is parsed twice.
