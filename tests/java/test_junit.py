"""Runs each JUnit class of org/pullwire in a JVM that checks the JNI calls."""

import contextlib
import os
import subprocess
import tempfile
import unittest
from pathlib import Path

from command_case import BIN_DIRECTORY, COMMAND, PRIVATE_ADDRESS, SOURCE_DIRECTORY
from postgres_server import JDBC_URL, POOLER_JDBC_URL, run_pooler, run_server

TEST_DIRECTORY = Path(__file__).parent
JAR = BIN_DIRECTORY.parent / "java/pullwire.jar"
LIBRARY_NAMES = """junit-jupiter-api junit-jupiter-engine junit-jupiter-params
    junit-platform-console junit-platform-reporting opentest4j postgresql HikariCP slf4j-api
    slf4j-nop"""
LIBRARIES = [f"/usr/share/java/{name}.jar" for name in LIBRARY_NAMES.split()]


def get_java_environment() -> dict[str, str]:
    environment = dict(os.environ)
    if preload := environment.get("PULLWIRE_JAVA_PRELOAD"):
        # The JVM handles its own segmentation faults, and does not free its memory at exit.
        environment |= {"LD_PRELOAD": preload, "ASAN_OPTIONS": "handle_segv=0:detect_leaks=0"}
    return environment


class JUnitTest(unittest.TestCase):
    def run_class(self, name: str) -> None:
        directory = self.enterContext(tempfile.TemporaryDirectory())
        for arguments in (["ca"], ["issue", "gateway", "agg1", "agg2"]):
            command = [COMMAND, "cert", *arguments, "--directory", directory]
            subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        class_path = ["-cp", ":".join([directory, str(JAR), *LIBRARIES])]
        source = TEST_DIRECTORY / f"org/pullwire/{name}.java"
        options = ["-d", directory, "-sourcepath", str(TEST_DIRECTORY), "-proc:none"]
        subprocess.run(["javac", *class_path, *options, source], check=True)
        properties = {
            "credentials": directory,
            "address": PRIVATE_ADDRESS,
            "database": JDBC_URL,
            "pooler": POOLER_JDBC_URL,
            "sources": SOURCE_DIRECTORY,
            "jar": JAR,
        }
        options = [f"-Dtest.{key}={value}" for key, value in properties.items()]
        launcher = ["org.junit.platform.console.ConsoleLauncher", "--fail-if-no-tests"]
        launcher += ["--disable-ansi-colors", f"--select-class=org.pullwire.{name}"]
        with contextlib.ExitStack() as servers:
            if name.startswith("Jdbc"):
                servers.enter_context(run_server())
            if name == "JdbcTransactionPoolerTest":
                servers.enter_context(run_pooler())
            result = subprocess.run(
                ["java", "-Xcheck:jni", "-Xmx512m", *options, *class_path, *launcher],
                cwd=directory,
                env=get_java_environment(),
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
                errors="replace",
            )
        print(result.stdout)
        self.assertEqual(result.returncode, 0)
        self.assertNotRegex(result.stdout, "WARNING in native method|WARNING: JNI")


for path in TEST_DIRECTORY.glob("org/pullwire/*Test.java"):
    setattr(JUnitTest, f"test_{path.stem}", lambda self, name=path.stem: self.run_class(name))
