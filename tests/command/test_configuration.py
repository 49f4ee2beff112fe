"""Arguments and the TOML file."""

import shutil

from command_case import COMMAND, SOURCE_DIRECTORY, CommandCase, parse_records

RECEIVER = """credentials = "../pki/agg"
[receive]
listen = ["127.0.0.1:0"]
directory = "inbox"
link_rate = "1 Gbit"
memory_budget = 67108864
[receive.senders."gw2"]
paused = true
"""


class ConfigurationTest(CommandCase):
    def test_file_as_windows_saves_it_configures_a_receiver(self) -> None:
        self.write_file("etc/a.toml", RECEIVER.replace("\n", "\r\n").encode("utf-8-sig"))
        receiver = self.start_program(COMMAND, "receive", "--json", "-c", "etc/a.toml")
        self.address = receiver.wait_for_record("listening")["addresses"][0]
        self.send_files("-", "--name=x")
        self.assertTrue((self.directory / "etc/inbox/gw1/x").exists())
        self.send_files("-", "--timeout=300ms", name="gw2", status=1)

    def test_arguments_override_tables_which_override_the_top_level(self) -> None:
        self.write_file("a.toml", b'credentials = "pki/agg"\n[send]\ncredentials = "pki/gw1"\n')
        self.assertIn("name is gw1", self.run_command("doctor", "-c", "a.toml").stdout)
        output = self.run_command("doctor", "-c", "a.toml", "--credentials=pki/gw2").stdout
        self.assertIn("name is gw2", output)

    def test_mistake_names_file_line_and_key(self) -> None:
        cases = {
            "[receive]\nlink_rat = 1": "a.toml:2: receive.link_rat: unknown key",
            "[receive]\n\nlink_rate = 1000": 'a.toml:3: receive.link_rate: "1000" is not a rate',
            '[receive]\nlink_rate = "1 Mb"': "a.toml:2: receive.link_rate:",
            "[receive]\nallow = []": "a.toml:2: receive.allow: the list is empty",
            "[receive]\njobs = -1": "a.toml:2: receive.jobs:",
            '[receive]\nmemory_budget = "1,5 GB"': "a.toml:2: receive.memory_budget:",
            '[receive]\noverwrite = "yes"': "a.toml:2: receive.overwrite: expected true or false",
            "[receive]\ndirectory = [1]": "a.toml:2: receive.directory: expected a string",
            '[send]\nto = [\n"a:1",\n"b"]': "a.toml:4: send.to:",
            "[receive.senders.a]\nweigth = 1": 'a.toml:2: receive.senders."a".weigth: unknown key',
            "[receive.sender.a]": "a.toml:1: receive.sender: unknown table",
            "\n[recieve]": "a.toml:2: recieve: unknown key",
            "[receive]\ndirectory = inbox": "a.toml:2: ",
            'max_message_size = "big"': "a.toml:1: max_message_size:",
        }
        for text, expected in cases.items():
            with self.subTest(text):
                self.write_file("a.toml", text.encode())
                self.assertIn(expected, self.run_command("receive", "-ca.toml", status=2).stderr)

    def test_mistakes_in_arguments_have_status_2(self) -> None:
        cases = {
            "receive": "--directory",
            "receive --directory=x": "credentials are required",
            "receive -c absent.toml": "absent.toml",
            "send": "nothing to send",
            "send absent": "absent does not exist",
            "send - --remov": "unknown option --remov",
            "send -": "--to",
            "send - --to=127.0.0.1:1": "--receiver-name",
            "send - --uplink=eth0,eth1": "--uplink",
            "send pki --watch": "--remove",
            "bench --size=-1": "--size",
        }
        for arguments, expected in cases.items():
            with self.subTest(arguments):
                result = self.run_command(*arguments.split(), "--json", status=2)
                self.assertIn(expected, parse_records(result.stderr)[-1]["message"])

    def test_example_files_are_valid(self) -> None:
        for name in ("aggregator", "gateway"):
            shutil.copy(SOURCE_DIRECTORY / f"tools/systemd/{name}.toml", self.directory)
            result = self.run_command("bench", f"-c{name}.toml", "--duration=0", "--json")
            self.assertEqual(result.stderr, "")
