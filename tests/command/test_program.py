"""`receive -- PROGRAM`."""

from command_case import TIMEOUT, CommandCase, wait_until


class ProgramTest(CommandCase):
    def test_program_gets_whole_files_and_names_as_data(self) -> None:
        script = 'cat > "content-$PULLWIRE_SENDER"; printf %s "$PULLWIRE_FILE_NAME" > name'
        receiver = self.start_receiver("--", "sh", "-c", script)
        name = "$(touch injected); `touch injected` '"
        for content in ("short", "long" * 700_000):
            self.send_files("-", f"--name={name}", stdin=content)
            self.assertTrue((self.directory / "content-gw1").read_text() == content)
        self.assertEqual((self.directory / "name").read_text(), name)
        self.assertFalse((self.directory / "injected").exists())
        self.assertEqual(receiver.stop(), 0)

    def test_program_gets_headers_as_data_and_replies(self) -> None:
        script = 'printf %s "$PULLWIRE_HEADER_TRACE_ID"; cat'
        receiver = self.start_receiver(
            "--reply", "--known-header=trace-id", "--", "sh", "-c", script
        )
        record = self.send_files("-", "--header=+trace-id=$(exit)", stdin="\x1b")[0]
        self.assertEqual(record["reply"], "$(exit)\x1b")
        self.assertEqual(receiver.wait_for_record("file")["headers"], {"trace-id": "$(exit)"})
        record = self.send_files("-", stdin="x" * 1025)[0]
        self.assertEqual(record["reply"], "")
        self.assertIn("the reply was dropped", record["reason"])
        receiver.wait_for_error("delivered without a reply")
        self.assertIn("'schema'", self.send_files("-", "--header=+schema=2", status=1)[0]["reason"])

    def test_file_that_expires_in_the_outbox_reaches_no_program(self) -> None:
        self.start_receiver("--", "touch", "taken")
        path = self.write_file("x", bytes(3_000_000))
        record = self.send_files(path, "--outbox=outbox", "--expire-after=0", status=1)[0]
        self.assertEqual(record["reason"], "it has expired")
        self.assertFalse((self.directory / "taken").exists())

    def test_exit_status_becomes_the_rejection_code(self) -> None:
        self.start_receiver("--", "sh", "-c", "exit 3")
        record = self.send_files("-", status=1)[0]
        self.assertEqual((record["outcome"], record["rejection_code"]), ("rejected", 3))

    def test_temporary_failure_is_retried_and_delays_no_other_sender(self) -> None:
        script = 'test "$PULLWIRE_SENDER" = gw2 || test -e ready || exit 75'
        receiver = self.start_receiver("--jobs=1", "--", "sh", "-c", script)
        sender = self.start_sender(self.write_file("x", b"x"))
        receiver.wait_for_error("status 75; retrying")
        self.send_files("x", name="gw2")
        self.assertIsNone(sender.child.poll())
        self.write_file("ready", b"")
        self.assertEqual(sender.child.wait(TIMEOUT), 0)

    def test_failing_file_does_not_delay_another_send_of_the_same_name(self) -> None:
        script = 'test "$PULLWIRE_FILE_NAME" = good || exit 75'
        receiver = self.start_receiver("--", "sh", "-c", script)
        self.start_sender(self.write_file("bad", b"x"))
        receiver.wait_for_error("retrying")
        self.send_files(self.write_file("good", b"x"), "--timeout=20s")

    def test_files_behind_a_failed_one_keep_their_order(self) -> None:
        script = "echo >> runs; test $(($(wc -l < runs) % 7)) != 0 || exit 75; "
        script += "echo $PULLWIRE_FILE_NAME >> taken"
        self.start_receiver("--", "sh", "-c", script)
        names = [self.write_file(f"source/{index:03}", b"x").name for index in range(200)]
        self.send_files("source")
        self.assertEqual((self.directory / "taken").read_text().split(), names)

    def test_stuck_senders_leave_memory_for_a_healthy_one(self) -> None:
        names = [f"stuck{index}" for index in range(6)]
        self.run_command("cert", "issue", *names)
        script = 'test "$PULLWIRE_SENDER" = gw1 || exit 75'
        receiver = self.start_receiver("--memory-budget=16MiB", "--", "sh", "-c", script)
        for index in range(16):
            self.write_file(f"source/{index}", bytes(1_000_000))
        for name in names:
            self.start_sender("source", name=name)
        wait_until(lambda: receiver.read_errors().count("retrying") >= 20)
        self.send_files("source", "--timeout=50s")

    def test_missing_program_confirms_nothing(self) -> None:
        receiver = self.start_receiver("--", "./absent")
        sender = self.start_sender("--drain-timeout=0", self.write_file("x", b"x"))
        receiver.wait_for_error("start ./absent: No such file")
        self.assertEqual(sender.stop(), 1)
        self.assertEqual(sender.find_records("file")[0]["outcome"], "unknown")
        self.assertEqual(receiver.stop(), 0)
