"""Private keys in an HSM, for which SoftHSM stands in, and encrypted keys."""

import contextlib
import os
import socket
from unittest import mock

from command_case import CommandCase, read_tree, wait_until

PIN = "1234"
MODULE = "/usr/lib/softhsm/libsofthsm2.so"
# The options of pkcs11-tool that generate each kind of key.
RSA = ["--key-type=rsa:2048"]
EC_WITH_AGREEMENT = ["--key-type=EC:prime256v1", "--usage-sign", "--usage-derive"]
EC_FOR_SIGNATURES = ["--key-type=EC:prime256v1", "--usage-sign"]


class HardwareKeyTest(CommandCase):
    def setUp(self) -> None:
        super().setUp()
        self.enterContext(mock.patch.dict(os.environ, PKCS11_MODULE_PATH=MODULE))
        self.write_file("pin", f"{PIN}\n".encode())

    def enroll_key(self, name: str, key_options: list[str]) -> list[str]:
        """Generates a key that cannot leave its token, and returns the options that select it.

        Later programs use that token. SoftHSM cannot share one between concurrent logins."""
        token_directory = self.directory / f"{name}-tokens"
        token_directory.mkdir()
        settings = f"directories.tokendir = {token_directory}\n".encode()
        os.environ["SOFTHSM2_CONF"] = str(self.write_file(f"{name}.conf", settings))
        self.run_program(
            "softhsm2-util", "--init-token", "--free", "--label=hsm", "--pin", PIN, "--so-pin=5678"
        )
        return self.generate_key(name, key_options)

    def run_token_tool(self, *arguments: str) -> None:
        self.run_program("pkcs11-tool", f"--module={MODULE}", "--login", "--pin", PIN, *arguments)

    def generate_key(self, name: str, key_options: list[str]) -> list[str]:
        self.run_token_tool("--keypairgen", f"--label={name}", "--id=01", *key_options)
        uri = f"pkcs11:token=hsm;object={name}"
        self.run_program(
            *("openssl", "req", "-new", "-engine", "pkcs11", "-keyform", "engine", "-key", uri),
            *("-passin", "file:pin", "-subj", f"/CN={name}", "-out", "request.pem"),
        )
        self.run_command("cert", "issue", "--renew", "--request=request.pem", name)
        return [f"--private-key={uri}", "--passphrase-file=pin"]

    def request_reset_token(self) -> bytes | None:
        """Sends the receiver a packet of a session that it does not have."""
        host, port = self.address.split(":")
        with socket.socket(type=socket.SOCK_DGRAM) as client, contextlib.suppress(TimeoutError):
            client.settimeout(0.1)
            client.sendto(bytes([0x40, 0, 0, 1, 2, 3, 4]).ljust(100, b"\0"), (host, int(port)))
            return client.recv(100)[-16:]
        return None

    def check_restart(self, key_options: list[str]) -> list[bytes]:
        """Delivers a file before and after a crash of the receiver. Returns a token of each run."""
        spool = self.directory / "spool"
        spool.mkdir()
        sender = self.start_sender(
            "--watch", "--remove", spool, *self.enroll_key("gw1", key_options)
        )
        receiver_options = ["--directory=inbox", *self.enroll_key("agg", key_options)]
        tokens = []
        for name in ("first", "second"):
            receiver = self.start_receiver(*receiver_options)
            tokens.append(wait_until(self.request_reset_token))
            self.write_file(name, b"content").rename(spool / name)
            sender.wait_for_output(lambda: not (spool / name).exists())
            receiver.kill()
        self.assertLessEqual({"gw1/first", "gw1/second"}, set(read_tree(self.directory / "inbox")))
        return tokens

    def test_rsa_key_keeps_its_reset_tokens(self) -> None:
        self.assertEqual(*self.check_restart(RSA))

    def test_ec_key_keeps_its_reset_tokens(self) -> None:
        self.assertEqual(*self.check_restart(EC_WITH_AGREEMENT))

    def test_sender_returns_after_a_restart_with_a_key_that_only_signs(self) -> None:
        self.assertNotEqual(*self.check_restart(EC_FOR_SIGNATURES))

    def test_configuration_file_names_the_key_and_a_wrong_pin_is_reported(self) -> None:
        self.enroll_key("gw1", EC_FOR_SIGNATURES)
        text = 'credentials = "../pki/gw1"\nprivate_key = "pkcs11:token=hsm;object=gw1"\n'
        self.write_file("etc/gateway.toml", f'{text}passphrase_file = "../pin"\n'.encode())
        self.assertIn(
            "the name is gw1", self.run_command("doctor", "--config=etc/gateway.toml").stdout
        )
        self.write_file("pin", b"4321")
        result = self.run_command("doctor", "--config=etc/gateway.toml", status=1)
        self.assertIn("cannot load the private key with a passphrase", result.stdout)

    def test_only_a_failure_that_counts_no_pin_attempt_lets_systemd_restart(self) -> None:
        command = ["receive", "--credentials=pki/agg", "--directory=inbox", "--listen=127.0.0.1:0"]
        command += self.enroll_key("agg", EC_FOR_SIGNATURES)
        errors = {b"4321": "PIN incorrect", b"": "it needs one", PIN.encode("utf-16"): "UTF-16"}
        for pin, error in errors.items():
            self.write_file("pin", pin)
            self.assertIn(error, self.run_command(*command, status=2).stderr)
        self.write_file("pin", PIN.encode())
        (self.directory / "agg-tokens").rename(self.directory / "absent")
        (self.directory / "agg-tokens").mkdir()
        self.run_command(*command, status=1)

    def test_pin_file_may_have_a_byte_order_mark_and_any_line_ending(self) -> None:
        options = self.enroll_key("gw1", EC_FOR_SIGNATURES)
        for text in (PIN, f"{PIN}\r\n", f"\ufeff{PIN}\r\n"):
            self.write_file("pin", text.encode())
            result = self.run_command("doctor", "--credentials=pki/gw1", *options)
            self.assertIn("the name is gw1", result.stdout)

    def test_reload_fails_without_the_key_and_then_finds_its_replacement(self) -> None:
        receiver = self.start_receiver("--directory=inbox", *self.enroll_key("agg", RSA))
        for object_type in ("privkey", "pubkey"):
            self.run_token_tool("--delete-object", f"--type={object_type}", "--id=01")
        result = self.run_command("reload", str(receiver.child.pid), status=1)
        self.assertIn("cannot load the private key", result.stderr)
        self.generate_key("agg", RSA)
        self.run_command("reload", str(receiver.child.pid))
        self.send_files(self.write_file("file", b"content"))

    def test_encrypted_key_is_reloaded(self) -> None:
        self.run_program(
            *("openssl", "pkey", "-in", "pki/agg/private_key.pem", "-out", "key.pem"),
            *("-aes256", "-passout", "file:pin"),
        )
        receiver = self.start_receiver(
            "--directory=inbox", "--private-key=key.pem", "--passphrase-file=pin"
        )
        self.run_command("reload", str(receiver.child.pid))
        self.send_files(self.write_file("file", b"content"))
