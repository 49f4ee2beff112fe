"""Configurations that `doctor` must fail because `send` or `receive` would."""

from command_case import COMMAND, CommandCase, read_tree


class DoctorTest(CommandCase):
    def test_receiver_needs_the_receiver_role(self) -> None:
        self.write_file("agg.toml", b'credentials = "pki/agg"\n[receive]\ndirectory = "inbox"\n')
        for role, status in (("receiver", 0), ("sender", 1)):
            self.run_command("cert", "issue", "--renew", "--role", role, "agg")
            for options in (
                ["--config=agg.toml"],
                ["--credentials=pki/agg", f"--listen={self.address}"],
            ):
                output = self.run_command("doctor", *options, status=status).stdout
                self.assertEqual("wrong role" in output, status == 1)
            self.run_command("doctor", "--credentials=pki/agg")

    def test_credentials_of_the_send_table_need_no_receiver_role(self) -> None:
        self.run_command("cert", "issue", "--renew", "--role", "sender", "gw1")
        self.write_file(
            "both.toml", b'[send]\ncredentials = "pki/gw1"\n[receive]\ncredentials = "pki/agg"\n'
        )
        self.run_command("doctor", "--config=both.toml")

    def test_credentials_of_both_tables_are_checked(self) -> None:
        self.run_command("cert", "issue", "--renew", "--role", "sender", "gw1")
        for sender_name, receiver_name, expected_text in (
            ("agg", "gw1", "wrong role"),
            ("agg", "missing", "pki/missing"),
            ("missing", "agg", "pki/missing"),
        ):
            text = f'[send]\ncredentials = "pki/{sender_name}"\n'
            text += f'[receive]\ncredentials = "pki/{receiver_name}"\n'
            self.write_file("both.toml", text.encode())
            result = self.run_command("doctor", "--config=both.toml", status=1)
            self.assertIn(expected_text, result.stdout)

    def test_send_table_does_not_get_the_credentials_of_the_receive_table(self) -> None:
        self.start_receiver("--directory=inbox")
        text = f'[send]\nto = ["{self.address}"]\nreceiver_name = "agg"\n'
        self.write_file("both.toml", f'{text}[receive]\ncredentials = "pki/agg"\n'.encode())
        output = self.run_command("doctor", "--config=both.toml").stdout
        self.assertRegex(output, r"warning +credentials +none given.*\n.*\[send\]")
        self.assertNotIn("answered", output)

    def test_address_argument_does_not_use_the_credentials_of_the_receive_table(self) -> None:
        self.start_receiver("--directory=inbox", "--allow=agg")
        self.write_file("a.toml", b'credentials = "pki/gw1"\n[receive]\ncredentials = "pki/agg"\n')
        options = ["--config=a.toml", f"--to={self.address}", "--receiver-name=agg"]
        self.assertIn("the name is gw1", self.run_command("doctor", *options, status=1).stdout)

    def test_revocation_lists_that_the_outbox_stores_apply(self) -> None:
        self.start_receiver("--directory=inbox")
        self.write_file("a.toml", b'[send]\noutbox = "out"\n')
        options = ["--config=a.toml", *self.list_sender_options()]
        self.run_command("doctor", *options)
        self.assertFalse((self.directory / "out").exists())
        for name, status, expected_text in (("gw2", 0, "answered"), ("agg", 1, "revoked")):
            self.run_command("cert", "revoke", name)
            list_option = "--revocation-list=pki/revocation_list.pem"
            self.run_command("send", *options, list_option, "-", status=status)
            outbox_files = read_tree(self.directory / "out")
            command = ["env", "TMPDIR=missing", COMMAND, "doctor", *options]
            output = self.run_program(*command, status=status).stdout
            self.assertRegex(output, rf"(?s)out/revocations.pem.*handshake.*{expected_text}")
            self.assertTrue(read_tree(self.directory / "out") == outbox_files)

    def test_piped_passphrase_serves_every_check(self) -> None:
        self.start_receiver("--directory=inbox")
        for name in ("gw1", "agg"):
            self.run_program(
                *("openssl", "pkey", "-in", f"pki/{name}/private_key.pem", "-out", f"{name}.pem"),
                *("-aes256", "-passout", "pass:secret"),
            )
        self.write_file(
            "both.toml",
            b'[send]\ncredentials = "pki/gw1"\nprivate_key = "gw1.pem"\n'
            b'[receive]\ncredentials = "pki/agg"\nprivate_key = "agg.pem"\n',
        )
        for options, last_check in (
            (["--credentials=pki/agg", "--private-key=agg.pem", "--listen=127.0.0.1:0"], "role"),
            ([*self.list_sender_options(), "--private-key=gw1.pem"], "handshake"),
            (["--config=both.toml"], "role"),
        ):
            with self.subTest(options=options):
                arguments = ["doctor", *options, "--passphrase-file=/dev/stdin"]
                output = self.run_command(*arguments, stdin="secret\n").stdout
                self.assertRegex(output, f"ok +{last_check}")
