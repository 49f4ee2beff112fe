"""Prints the id of each unittest case of the working directory, for discover_python_tests.cmake."""

import sys
import unittest


def list_test_ids(suite):
    for test in suite:
        if isinstance(test, unittest.TestSuite):
            yield from list_test_ids(test)
        else:
            yield test.id()


loader = unittest.TestLoader()
test_ids = list(list_test_ids(loader.discover(".")))
if loader.errors:
    sys.exit("\n".join(loader.errors))
print(*dict.fromkeys(test_ids), sep=";", end="")
