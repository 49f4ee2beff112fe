"""`send` with compression from its configuration file."""

import random

from command_case import CommandCase, read_tree


class CompressionTest(CommandCase):
    def test_configured_codec_shrinks_what_is_transmitted(self) -> None:
        self.write_file("a.toml", b'[send]\ncompression = "zstd"\n')
        self.write_file("source/a.xml", b"<Amt>12.50</Amt>" * 600_000)
        self.write_file("source/b.bin", random.Random(1).randbytes(10_000))
        self.start_receiver("--directory=inbox", "--link-rate=1Mbit")
        # The original would take 77 s at that rate.
        self.send_files("-c", "a.toml", "--timeout=40s", "source")
        self.assertTrue(
            read_tree(self.directory / "inbox/gw1") == read_tree(self.directory / "source")
        )

    def test_unknown_codec_is_a_usage_error(self) -> None:
        result = self.run_command("send", "--compression=gzip", status=2)
        self.assertIn('"gzip" is not a codec; expected none, lz4 or zstd', result.stderr)
