#!/usr/bin/env python3
"""Prints the end of each failed test's output from CTest's JUnit report.

`make test` runs it last, so that the last lines of a log show why a test failed.
"""

import argparse
import re
from xml.etree import ElementTree

# The failed tests share these lines, but each has at least MIN_LINE_COUNT.
TOTAL_LINE_COUNT = 10
MIN_LINE_COUNT = 3
MAX_LINE_LENGTH = 300
# The lines that GoogleTest and unittest print around every result.
FRAMEWORK_LINE = re.compile(
    r"[\s=^~-]*$|\[( +[A-Z]+ +|[=-]+)\] | *\d+ FAILED TEST|Ran \d+ tests? in |FAILED \(\w+="
)
FAILURE_LOCATION = re.compile(r'.*:\d+: Failure$| *File ".*/test_\w+\.py", line ')
SANITIZER_SUMMARY = re.compile(r"SUMMARY: \w+Sanitizer")


def select_lines(output: str, line_count: int) -> list[str]:
    """Returns the last lines of `output`, after an earlier line that locates the failure."""
    lines = [line for line in output.splitlines() if not FRAMEWORK_LINE.match(line)]
    locations = list(filter(SANITIZER_SUMMARY.search, lines)) or list(
        filter(FAILURE_LOCATION.match, lines)
    )
    if not locations or locations[-1] in lines[-line_count:]:
        return lines[-line_count:]
    return [locations[-1], *lines[1 - line_count :]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", help="the file of ctest --output-junit")
    report = ElementTree.parse(parser.parse_args().report)
    failed_cases = report.findall("testcase[@status='fail']")
    for case in failed_cases:
        print(f"Output of the failed test {case.get('name')} ({float(case.get('time', 0)):.1f} s):")
        line_count = max(TOTAL_LINE_COUNT // len(failed_cases), MIN_LINE_COUNT)
        for line in select_lines(case.findtext("system-out", ""), line_count):
            print(f"  {line[:MAX_LINE_LENGTH]}")


if __name__ == "__main__":
    main()
