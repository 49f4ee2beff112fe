"""Compares the Go module with the C headers. The compiler checks only what the module names."""

import re
import unittest
from collections.abc import Iterable
from pathlib import Path

from command_case import SOURCE_DIRECTORY

HEADER_PATTERNS = ["include/pullwire/c/*.h", "stores/include/pullwire/sql*.h"]
# The types and fields that the module does not name, by the reason.
OMITTED_NAMES = {
    "Go has no custom store": """pullwire_receipt pullwire_row pullwire_receipt_store_callbacks
        pullwire_verdict pullwire_transaction_kind pullwire_claim_result
        pullwire_receiver_options.transactional""",
    "statements go through database/sql": """pullwire_value pullwire_value_type
        pullwire_sqlite_options pullwire_postgres_options""",
    "0 suits database/sql": """pullwire_placeholder_style pullwire_sql_driver.placeholder_style
        pullwire_sql_driver.reports_warnings""",
    "payloads are copied": """pullwire_send_options.release_payload
        pullwire_send_options.release_context""",
    "an id is converted as a whole": "pullwire_id.bytes",
}


def read_sources(paths: Iterable[Path]) -> str:
    text = "".join(path.read_text() for path in sorted(paths))
    return re.sub(r"/\*.*?\*/|//[^\n]*", "", text, flags=re.DOTALL)


def list_fields(body: str) -> list[str]:
    body = re.sub(r"\{.*?}", "", body, flags=re.DOTALL)
    body = re.sub(r"\(\*(\w+)\)\(.*?\);", r"\1;", body, flags=re.DOTALL)
    return [name for name in re.findall(r"(\w+)(?:\[\w+])?;", body) if name != "struct_size"]


def find_missing_names(headers: str, module: str) -> list[str]:
    """A field must be used in a function that names its struct, or calls the getter for it."""
    functions = module.split("\n}\n")
    missing_names = []
    definitions = re.findall(r"typedef (struct|enum) (\w+) \{(.*?)} \2;", headers, re.DOTALL)
    for kind, type_name, body in definitions:
        pattern = rf"{type_name}\b|_get_{type_name.removeprefix('pullwire_')}\("
        if kind == "enum":
            constants = re.findall(r"\bPULLWIRE_\w+", body)
            unused = [name for name in constants if not re.search(rf"{name}\b", module)]
            missing_names += [type_name] if unused == constants else unused
        elif code := "".join(text for text in functions if re.search(pattern, text)):
            missing_names += [
                f"{type_name}.{field}"
                for field in list_fields(body)
                if not re.search(rf"(\.|->){field}\b|\b{field}:", code)
            ]
        else:
            missing_names.append(type_name)
    return missing_names


class FieldsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.headers = read_sources(
            path for pattern in HEADER_PATTERNS for path in SOURCE_DIRECTORY.glob(pattern)
        )
        paths = (SOURCE_DIRECTORY / "bindings/go").iterdir()
        self.module = read_sources(path for path in paths if path.suffix in (".go", ".c"))

    def test_the_module_has_each_field_and_constant(self) -> None:
        expected = " ".join(OMITTED_NAMES.values()).split()
        self.assertCountEqual(find_missing_names(self.headers, self.module), expected)

    def test_a_new_field_is_noticed_although_another_struct_has_its_name(self) -> None:
        headers = self.headers.replace("} pullwire_uplink;", "int tag; } pullwire_uplink;")
        self.assertIn("pullwire_uplink.tag", find_missing_names(headers, self.module))
