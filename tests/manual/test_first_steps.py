"""The first commands of README.md and docs/command.md."""

from manual_case import ManualCase, read_code_blocks


class FirstStepsTest(ManualCase):
    def test_readme_stores_a_message_in_the_group(self) -> None:
        _, start, send = read_code_blocks("README.md", "Install and run")
        cluster = self.start_cluster(start)
        output = self.run_block(send)
        self.assertRegex(output, r"gw1.example \| agg\d.example \| hello")
        self.assertIn("(1 row)", output)
        self.assertEqual(cluster.stop(), 0)
        self.assertNotIn("possibly again", cluster.read_output() + cluster.read_errors())

    def test_first_transfer_is_not_flagged_but_a_repeat_is(self) -> None:
        block = read_code_blocks("docs/command.md", "A first transfer")[0]
        *issue, receive, send = block.splitlines()
        self.run_block("\n".join(issue))
        # The receiver starts last, as it can after `&`.
        sender = self.start_block(f"true\n{send}")
        receiver = self.start_block(receive.removesuffix("&"))
        self.assertEqual(sender.wait_for_exit(), 0, sender.read_errors())
        receiver.wait_for_output(lambda: "hello.txt" in receiver.read_output())
        self.assertEqual((self.directory / "inbox/gw1.example/hello.txt").read_text(), "hello\n")
        self.assertNotIn("possibly again", receiver.read_output())

        (self.directory / "report").write_text("report")
        send_file = send[send.index("pullwire send") : send.index("--name")] + "report"
        self.run_block(send_file)
        self.run_block(send_file)
        self.assertEqual(receiver.stop(), 0)
        self.assertRegex(receiver.read_output().splitlines()[-1], "report.*possibly again")
