"""The Java and Go examples, through a kill of each end."""

from command_case import BIN_DIRECTORY, SOURCE_DIRECTORY, Argument, CommandCase, wait_until

LIBRARY_DIRECTORY = BIN_DIRECTORY.parent / "src"
LINES = [f"batch {number}\n".encode() for number in range(1, 31)]


class GatewayTest(CommandCase):
    def read_inbox(self) -> list[bytes]:
        paths = (self.directory / "inbox/gw1").glob("[!.]*")
        return [path.read_bytes() + b"\n" for path in paths]

    def check_gateway(self, *program: Argument) -> None:
        arguments: list[Argument] = ["env", f"LD_LIBRARY_PATH={LIBRARY_DIRECTORY}", *program]
        arguments += [*self.list_pem_files("gw1"), "outbox", "agg", self.address]
        receiver = self.start_receiver("--directory=inbox")
        first = self.start_program(*arguments)
        first.write_input(b"".join(LINES[:10]))
        first.wait_for_output(self.read_inbox)
        receiver.kill()
        first.write_input(b"".join(LINES[10:20]))
        wait_until(lambda: "last tag 20" in self.run_command("inspect", "outbox").stdout)
        first.kill()

        second = self.start_program(*arguments)
        second.write_input(b"".join(LINES))
        self.start_receiver("--directory=inbox")
        self.assertEqual(second.wait_for_exit(), 0, second.read_errors())
        self.assertCountEqual(self.read_inbox(), LINES)
        outcomes = set((first.read_output() + second.read_output()).splitlines())
        self.assertEqual(outcomes, {f"line {number}: delivered" for number in range(1, 31)})

    def test_java(self) -> None:
        jna_path = "/usr/share/java/jna.jar"
        source = SOURCE_DIRECTORY / "examples/java/Gateway.java"
        self.run_program("javac", "-cp", jna_path, "-d", ".", source)
        self.check_gateway("java", "-cp", f"{jna_path}:.", "Gateway")

    def test_go(self) -> None:
        self.run_program(
            "env",
            f"CGO_CFLAGS=-I{SOURCE_DIRECTORY}/include -I{BIN_DIRECTORY.parent}/include",
            f"CGO_LDFLAGS=-L{LIBRARY_DIRECTORY}",
            f"GOCACHE={self.directory}/cache",
            f"GOPATH={self.directory}/go",
            *("go", "build", SOURCE_DIRECTORY / "examples/go/gateway.go"),
        )
        self.check_gateway("./gateway")
