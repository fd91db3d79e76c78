"""Prints the id of each test of the working directory."""

import sys
import unittest
from collections.abc import Iterator


def list_test_ids(suite: unittest.TestSuite) -> Iterator[str]:
    for test in suite:
        if isinstance(test, unittest.TestSuite):
            yield from list_test_ids(test)
        else:
            yield test.id()


def main() -> None:
    loader = unittest.TestLoader()
    test_ids = dict.fromkeys(list_test_ids(loader.discover(".")))
    if loader.errors or not test_ids:
        sys.exit("\n".join(map(str, loader.errors)) or "the directory has no test")
    print("\n".join(test_ids))


if __name__ == "__main__":
    main()
